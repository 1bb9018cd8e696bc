# A repeated `--powered-off` ran a guest twice

**Found by** the tester of leads, a model, on 0.5.0.

**How it showed.** A true word was repeated after a lost ledger, when its host was back and cut off. The host was fenced, and its guest started elsewhere.

**Cause.** Only the ledger had the request.

**Fix.** The request is [recorded and carried](../warrants.md) before it acts. The repeat gets `too_old`.

**Test.** `a_repeated_word_fences_no_later_silence_after_a_lost_ledger`, in the simulator.

**Cost.** A word of power waits for another host's disk, and for a restarted ledger to hear its hosts. Not timed.
