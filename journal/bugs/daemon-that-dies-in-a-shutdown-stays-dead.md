# A daemon that died during a shutdown left its guests with no way out

**Found by.** The list of known bugs, by reading.

**How it showed.** The wait went on, no guest moved, and `systemctl start` is refused during a shutdown.

**Cause.** systemd restarts no unit that has a stop job.

**Fix.** The wait's unit looks every 5 s whether the daemon's cgroup has a process, and runs a daemon itself if not.

**Test.** `setup::shutdowns::the_wait_starts_a_daemon_in_place_of_one_that_has_died` runs the line of the unit.

**Cost.** That daemon logs under the wait's unit, and lacks settings that a drop-in gave to its own.
