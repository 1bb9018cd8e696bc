# A job whose parent had blocked SIGCHLD held its guest for ever

**Found** by the tester of the clients, a model. `guest pause web -- CMD` never saw its command end, and went on renewing the hold.
A parent that reads signals from a signalfd passes on such a mask. Release 0.3.0 does not hang.

**Cause.** The job waits for SIGCHLD, and nothing cleared the inherited mask. SIGINT and SIGTERM could be hidden in the same way, from
every command and daemon.

**Fix.** The binary unblocks all three before it starts a thread. It also stops ignoring SIGCHLD, under which no wait gets a child's status.

**Test.** `a_job_gets_the_signals_that_its_parent_has_blocked` in `cli_holds.rs`.

**Cost.** A parent can no longer shield a command from SIGINT or SIGTERM by blocking them.
