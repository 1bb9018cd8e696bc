# A burst of shutdowns stalled a host's pauses

**Found by** a tester, which is a model.

**How it showed.** 250 shutdowns at once made a daemon write 3 to 4 GiB. A neighbour's pause took 2.2 to 4.0 s.

**Cause.** Each shutdown or start wrote all of the host's notes to memory, so that the next daemon would have its event. It then waited for the disk or the log anyway.

**Fix.** It only waits. If that takes too long, the first that gives up writes the notes to memory, for all that have been noted by then.

**Test.** `a_burst_of_starts_shares_the_writes_of_the_hosts_notes`.

**Cost.** A daemon that dies within about 0.1 s of such a command, before its answer, can lose the event unless the command is repeated.
