# A later source of 0.3.0 let the last copy be ended

**Found by** the tester of this round's fixes, a model, on real processes.

**How it showed.** As [a death in a later move](death-in-a-later-move-ends-the-last-copy.md), with 0.3.0 on the host that the guest died on. The upgraded first source ended its whole copy. So did a destination that had renounced the guest.

**Cause.** That release takes any later seal for a move, so it answers `ran` or `kept` without the death.

**Fix.** Hosts of this release say in each answer that they tell of deaths. A stopped copy takes any other `ran` or `kept` only from the page stream, or through a controller.
The controller asks that host for the guest's process. If there is none, and the ledger knows of no later move or deletion, it adds the death, and the copy is saved.
Such a host also counts its mark of the later move against a recovery. The controller discounts that, if the ledger has the move as `aborted` and `lost`.

**Test.** `a_source_saves_a_guest_that_has_died_in_a_later_move_from_a_host_of_0_3`, `so_does_a_destination_that_had_renounced_it` and `a_copy_is_recovered_after_a_death_in_a_later_move_from_a_host_of_0_3`. The simulator rewrites one host's messages as 0.3.0 would send them.
`a_source_ends_its_copy_while_the_guest_runs_on_a_host_of_0_3` is the control. The model has no daemon of 0.3.0, and its rules are unchanged.

**Cost.** Beside a host of 0.3.0, a stopped copy whose page stream broke stays until a controller reaches both hosts. The guest runs meanwhile. A copy may be saved needlessly while the guest moves on, and the ledger then outdates that file. A controller of 0.3.0 adds no death.

**What stays,** by reading. If the guest survived a later aborted move of a host of 0.3.0, and died afterwards, `guest recover` still refuses the file until that host is upgraded.
