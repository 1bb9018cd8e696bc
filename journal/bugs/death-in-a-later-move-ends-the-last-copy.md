# A death in a later move ended the last copy

**Found by** the tester of this round's fixes, a model. Release 0.3.0 has it too.

**How it showed.** A source is away just after go, and keeps its stopped copy. In the guest's next move both processes die after the seal. The first source returns, is told that the guest runs, and ends the last whole copy.

**Cause.** A host took any later seal as proof that the guest had gone on, and so did not tell of its death.

**Fix.** Only `left` or `saved` proves that, so the copy is saved.

**The recovery.** `guest recover` then refused that file as `too_late`, since the later source's sealed mark counted as a move. A controller now names the moves that aborted and left no copy,
and a source does not count its mark of those. The ledger keeps their records while the guest is lost. If that move's outcome is not known to be an abort, the refusal stays.

**Failed.** Counting no sealed mark as a move, which cannot rule out a newer copy on an excused host.

**Test.** `a_source_saves_a_guest_that_has_died_in_the_switch_over_of_a_later_move`, `a_copy_that_was_saved_in_a_later_moves_switch_over_is_recovered` and `a_saved_copy_is_recovered_after_the_other_records_have_been_trimmed`.
The simulator's judge took every later seal for a move. It now leaves out one whose two copies died unsaved before either went on.

**Cost.** If the later destination has revived the guest, the first source may save a needless file, which the ledger then outdates.
