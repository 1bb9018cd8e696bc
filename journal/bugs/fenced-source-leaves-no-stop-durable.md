# No stop is durable after a move's source has been fenced

**Found by** the tester of earlier leads, a model.

**How it showed.** The source lost power as the guest went on. Every later pause said `durable: false`.

**Cause.** A source may have a saved copy, for which it vouches alone, so it must hear of each later stop. Only retirement ended that.

**Fix.** A fence ends it too. In return a source vouches alone only from memory, which a fence wipes.

**Test.** `a_stop_is_durable_once_the_source_that_never_heard_of_it_is_fenced`.

**Cost.** A guest that is recovered from the saved copy of a source that has rebooted comes back held, unless the destination answers.
