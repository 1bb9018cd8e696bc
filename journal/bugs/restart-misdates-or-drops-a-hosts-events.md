# A daemon's restart misdated or dropped its host's events

**Found by** reading the code that keeps them.

**How it showed.** A shutdown in an outage of the controllers got the time of its daemon's next start. One that was answered just
before the daemon died got no event.

**Cause.** An event's age was kept only in the process. The event itself was stored in the background, by a writer that rests for 100 ms.

**Fix.** A kept event has the machine's time since boot, and its wall clock's. The second counts only after a reboot, since it can be set.
The notes go to the host's folder in memory before the answer.

**Test.** `an_event_keeps_its_time_although_its_hosts_daemon_restarts_in_the_outage`, `the_wall_clock_dates_an_event_only_across_a_reboot`
and `a_start_is_logged_although_its_hosts_daemon_dies_at_once`.

**Cost.** Each shutdown, start, snapshot and backup writes the notes to `/dev/shm` once more.

A [power cut](power-cut-drops-a-hosts-events.md) did the same.
