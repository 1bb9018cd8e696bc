# A slow disk failed every recovery and restore

**Found by** the tester of recoveries, a model.

**How it showed.** With flushes of 6 s on the keeper, a recovery on another host failed after 10 s. With reads of 3.2 s, a restore failed, and blamed a restart.

**Cause.** Each call to the keeper had 10 s, and a claim takes two flushes. A restore read the snapshot's header before it checked that its order, good for 3 s, had not lapsed.

**Fix.** The calls that wait for the keeper's disk have 2 minutes, for as long as the keeper answers greetings. A restore checks its order and reserves its room first.

**Test.** `a_recovery_waits_for_its_keepers_slow_disk` and `a_restore_does_not_lapse_while_its_host_reads_a_slow_disk` in the simulator.

**Cost.** A keeper that freezes during the fetch is given up after 24 s, and no longer 10 s.
