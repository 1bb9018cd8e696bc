# A truncated mark killed a guest and its daemon

**Found by** the tester of leads, a model. After the files in /dev/shm were truncated, a settled guest died at its daemon's
restart, and no daemon started.

**Cause.** Both processes kept the file mapped, and touching it raised SIGBUS. One short file failed the whole reading at a start.

**Fix.** A finished mark is written to a new file and unmapped, so what a guest still has mapped has no name and cannot be
truncated. That protects processes of 0.3.0 too. A mark in use is touched only after a look at its length. If it is damaged it
permits no order, its host says nothing, and the daemon assumes a mark from the process's state. At a start a damaged mark counts
as missing.

**Test.** `truncated_marks_cost_a_settled_guest_nothing_and_the_next_daemon_starts`,
`marks_that_are_truncated_in_a_switch_over_cost_no_guest`, and the unit tests of `marks.rs`.

**Cost.** One `fstat` for each use of a mark. A truncation between that and the use can still raise SIGBUS, as can any in the
middle of a move of a process of 0.3.0.
