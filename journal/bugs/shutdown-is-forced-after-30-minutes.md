# A shutdown ended the guests of a host that took long to empty

**Found by.** The list of known bugs, by reading.

**How it showed.** Not staged, since it takes half an hour. `reboot.target` and `poweroff.target` have
`JobTimeoutSec=30min`, and 225 GiB take longer than that over 1 Gb/s.

**Cause.** The wait's own unit had no limit, but the targets behind it did.

**Fix.** The package lifts the limit with a drop-in for each target.

**Test.** `setup::shutdowns::the_package_lifts_systemds_limit_on_a_shutdown` reads the packaging, and was written with
the fix. `packaging/check-systemd` asks a real systemd.

**Cost.** A host that cannot be emptied stays up until an operator ends the wait. So does one where another unit without
a limit hangs.
