# A death in a later move ended the last copy

**Found by** the tester of this round's fixes, a model. Release 0.3.0 has it too.

**How it showed.** A source is away just after go, and keeps its stopped copy. In the guest's next move both processes die after the seal. The first source returns, is told that the guest runs, and ends the last whole copy.

**Cause.** A host took any later seal as proof that the guest had gone on, and so did not tell of its death.

**Fix.** Only `left` or `saved` proves that, so the copy is saved.

**Still open.** `guest recover` refuses that file as `too_late`, and only `snapshot restore` starts it. Counting a sealed mark as no move let the recovery through on real processes.
But the simulator's judge forbids a recovery from before any later seal, and that mark cannot rule out a newer copy on an excused host, so the change was taken back.

**Test.** `a_source_saves_a_guest_that_has_died_in_the_switch_over_of_a_later_move`. `such_a_copy_is_recovered` is expected to fail.

**Cost.** If the later destination has revived the guest, the first source may save a needless file, which the ledger then outdates.
