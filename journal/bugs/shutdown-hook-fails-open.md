# An unreadable setting let a shutdown end every guest

**Found by.** The tester of system interfaces, a model.

**How it showed.** Root replaced `host.toml`, left a typo in it, or ran `join --replace`, and did not restart the
daemon. At the next shutdown the wait exited with 2 in 30 ms, and systemd went on over running guests.

**Cause.** The wait parsed the whole config and loaded the key, as the daemon's user, at the moment of the shutdown.
systemd does not stop for an `ExecStop` that fails.

**Fix.** The daemon leaves its cluster, name and policy in `/run/stillpoint-shutdown/host.json`, and the wait reads
nothing else. Without that file it waits for every guest of its user. The unit runs the wait again whenever it fails,
and takes an unknown answer of `systemctl is-system-running` for a shutdown.

**Test.** `setup::shutdowns::a_shutdown_waits_although_the_settings_and_the_key_cannot_be_read`, and two more in that
file for a damaged note and for `proceed`.

**Cost.** A change of `on_shutdown` now takes a restart of the daemon, like every other setting.
