# An outcome named the wrong side

**Found by** the tester of histories, a model, after the simulator had shown it. With one host cut off until the deadline, a move
read `committed` and its guest ran on the source, or `aborted` and it ran on the destination.

**Cause.** `Decision::expire` guessed from one host's mark, which that host was free to go back on.

**Fix.** The host [pledges](../pledges.md) before its word decides. Where no pledge can be had, the outcome waits. The model, the
simulator, the checker, the audit and the fault table now forbid an outcome that names the other side.

**Test.** The simulator's scripts in `handoffs/outcomes.rs`.

**Cost.** If the other copy dies after a pledge, the guest is saved where it used to go on. The outcome is late if the source died
sealed and the destination is silent, and in the other cases that `docs/handoff.md` lists. The tester's second case waits for an
outcome during that cut, and so can no longer be staged.
