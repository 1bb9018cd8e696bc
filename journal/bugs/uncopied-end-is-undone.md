# A recovery undoes an end that said `durable: false`

**Found by** a model that reviewed the first fix.

**How it showed.** A host was cut off from its neighbours, took a resume, and died. The guest came back held, and its holder had gone.

**Cause.** Only that host knew of the end.

**Fix.** The controller keeps such a request as it keeps a withdrawal, in the ledger and on its disk. It repeats it until it is copied, or the
guest has no such stop. The request names its stop, so it can end no other.

It first kept only 256 for a guest, so a job that paused all through an outage used up the room of an older hold. Beyond 256, the end of a pause that was itself
not copied now takes no place. Any other does, and gets `unreachable` beyond 2,048.

**Tests.** `an_end_that_was_not_copied_is_made_again_after_a_recovery` and `an_end_is_made_again_after_a_recovery_however_many_came_before_it`.

**Cost.** A write to the ledger for each such end, and up to 0.2 s before its answer.

**Left.** The stop shows again for a moment. An end that was sent to a host which reaches no other node has no second witness
(`an_end_that_was_not_durable_is_lost_with_the_only_host_that_knew_of_it`). The survivors see the same whether it came or not, so all that a design can choose
is the answer, and `durable: false` is the true one. With `unreachable`, every resume in a cluster of two would fail while one host is down.
