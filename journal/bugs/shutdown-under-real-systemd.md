# A real machine powered off over its guest

**Found by.** The tester of system interfaces, a model.

**How it showed.** On an emulated Debian with the package, root installed a valid `host.toml`, and `systemctl poweroff`
took 4 to 9 s.

**Cause.** That of [the wait that failed open](shutdown-hook-fails-open.md).

**Fix.** The same.

**Test.** The same. CI has no real systemd; `packaging/check-machines` has.
