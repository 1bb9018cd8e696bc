# An outcome went from `aborted` to none

**Found by** a model that stressed VMs with an old ledger and power cuts: twice in 1,048 moves. Its records were not traced, but the simulator shows the same.

**Cause.** An abort was kept by the ledger and by the hosts' marks, which are in memory. A ledger from the middle of the move, and a reboot of both hosts, left nobody who knew.
The move then closed with no outcome, and as `lost` although it had landed on its source. Hosts noted commits on their disks, but no aborts.

**Fix.** A source notes that it has kept the guest, and a destination that it has dropped a copy which it never verified. Either gives the abort again, and the first gives the landing too.

**Weighed.** Answering with the mark `kept`: that would end a destination's copy, which may be the last by then. Noting every dropped copy: the source may have pledged a commit for one that was verified.

**Cost.** One more write of the notes on each host for an abort, and up to 36 KB in them.

**What stays.** The outcome becomes `unknown` if the power fails within about 0.1 s of the abort, if the daemon was down at it, or if the hosts are fenced or retired when the old ledger asks.

**Test.** `an_abort_in_the_switch_over_outlives_an_old_ledger_and_power_cuts` and `an_abort_for_a_dead_source_outlives_an_old_ledger_and_power_cuts`. The model has both notes.
