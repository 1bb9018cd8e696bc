# Refused moves leaked marks until no daemon could start

**Found by** the tester of stress, a model. Each move that the destination refused left a mark on the source. At 65,444 the daemon
ran out of mappings, and so did every later one.

**Cause.** Only the end of a part that was played forgot marks, and 64 at most. Every mark was mapped, finished or not.

**Fix.** One task forgets all the old marks that the ledger has settled, whenever any mark is finished and at a start. Finished
marks are not mapped.

**Test.** `the_marks_of_moves_that_never_began_are_forgotten_too` and `finished_marks_are_not_mapped`.
