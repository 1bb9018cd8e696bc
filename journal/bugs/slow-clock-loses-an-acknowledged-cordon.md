# A slow clock lost an acknowledged cordon

**Found by** the tester of the record, on 0.3.0.

**How it showed.** An empty ledger with a slow clock cordoned a host whose newest mark was on hosts that were down. When they
returned, the cordon vanished.

**Cause.** Only the ledger's mark was checked for being a fork. A forgotten one with a higher stamp replaced it.

**Fix.** A higher mark that does not list the ledger's among its ancestors is merged with it, also if it is of a later machine
under that name. A first try merged only within the listed ancestors, which left the bug for a host with 32 changes.

**Test.** `a_cordon_of_a_ledger_that_went_back_outlasts_…` and `a_cordon_under_a_slow_clock_outlasts_…`, in the controller.

**Cost.** A disk that is over 32 changes of a host behind may bring back a cordon that ended long ago.
