# A recovery undoes an end that said `durable: false`

**Found by** a model that reviewed the first fix.

**How it showed.** A host was cut off from its neighbours, took a resume, and died. The guest came back held, and its holder had gone.

**Cause.** Only that host knew of the end.

**Fix.** The controller keeps such a request as it keeps a withdrawal, in the ledger and on its disk. It repeats it until it is copied, or the
guest has no such stop. The request names its stop, so it can end no other.

**Test.** `an_end_that_was_not_copied_is_made_again_after_a_recovery`.

**Left.** The stop shows again for a moment. An end that was sent to the host itself has no second witness, and a controller keeps only 256 for a guest
(`an_end_that_only_its_host_knew_of_outlives_that_host`, which is expected to fail). Answering those with `unreachable` was weighed. In a cluster of two,
every resume would then fail while one host is down, which is just when a restarted guest needs one.
