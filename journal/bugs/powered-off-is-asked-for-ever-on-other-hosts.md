# `--powered-off` was asked for ever, for a name that had been retired before

**Found by** the tester of the latest fixes, a model. It came of [a fix](word-on-a-spares-dead-guest-clears-the-first-machine.md).

**How it showed.** A name that had once been retired, with no doubt left, was retired again after a lost ledger. Every recovery of an older guest
then asked for the word, on any host.

**Cause.** Where a machine's boot was unknown, all the name's retirements counted as machines in doubt.

**Fix.** The mark notes when a second unknown machine joins one that is still in doubt. Retirements are counted only for a mark of 0.3.0.

**Test.** `a_machine_that_is_out_of_doubt_does_not_keep_the_word_on_a_later_one_from_holding`, in the controller.

**Cost.** None.
