# Reading the ledger again restarted a patch's time

A lead of the tester of patch nights and monitoring, a model. A controller reads the ledger again after each new incarnation, and when its watch falls
too far behind. A hung patch then got its whole `--patch-timeout` anew, though no controller had restarted.

**Cause.** The time counts from when the view first saw the host handed out. Only attempts kept their times from one view to the next.

**Fix.** A host keeps that time too, if the new view has the same patch of the same rollout. A ledger that comes back empty has no patch at first, so
there the time still begins anew.

**Test.** `store::tests::reading_the_ledger_again_gives_only_a_new_patch_a_new_start` in the controller.

**Cost.** One walk over the hosts at each reading.
