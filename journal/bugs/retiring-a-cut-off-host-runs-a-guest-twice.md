# Retiring a host that was cut off ran a guest twice

**Found by** the design reviewer.

**How it showed.** A destination was cut off as it started the guest. `retire` and `guest recover` both succeeded, and two copies
stepped.

**Cause.** Silence counted as death, and the survey skipped retired hosts.

**Fix.** A retirement notes in the signed mark which guests may be on the machine, or that the ledger cannot tell. A recovery of
such a guest, saved or afresh, is refused without `powered_off` for that host, and even then if the host answers with a process.
So is one that excuses a host which has not answered this ledger, or was starting the guest. A retired machine that is heard gets
a hold on each guest that was recovered or deleted. It is a hold and no kill, since that copy may have the only trace of later
writes.

**Test.** `a_guest_that_a_retired_host_may_have_started_waits_for_word_that_the_machine_is_off` and
`a_retired_machine_that_is_heard_again_stops_the_guests_that_were_recovered`. The simulator's operator now recovers while a
retired host runs.

**Cost.** Scripts that recover after a retirement need the flag, and a recovery waits up to 1 s for the retired host. A machine
whose key is revoked is not heard, and so is not paused.

A copy that stops itself [cannot replace that word](../limit-no-self-fence.md).
