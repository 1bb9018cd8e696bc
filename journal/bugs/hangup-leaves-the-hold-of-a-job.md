# A terminal's hang-up left a job's hold

**Found** by the tester of clients, a model. `guest pause --ttl forever -- COMMAND` died, and the guest stayed paused.

**Cause.** SIGHUP was never caught, for the sake of `nohup`.

**Fix.** It interrupts every command as SIGTERM does, unless it was ignored at the start.

**Test.** `a_hangup_ends_a_job_and_its_hold_unless_it_is_ignored` in `testing/system/cluster/abandoned_clients.rs`.

**Cost.** A hang-up now interrupts a command in order, so it can take longer to exit.
