# CI in two phases

**Problem.** `.ci/run` took 29 minutes and failed by chance. Checks that depend on time ran beside three compilers, and one early failure skipped all the tests.

**Choice.** Everything that only computes comes first, side by side. Then come the guides and an audit under a stated load, since accidental load had found real bugs, the tests on real processes, and the outside checks.
Every step runs whatever failed before it.

| Question | Answer |
| --- | --- |
| Where does the footprint's limit belong? | On the release build, which is what users run. That costs CI one more build, and lets debug builds be incremental again. |
| How do worktrees share dependencies? | `testing/worktree` copies the compiled ones. One target folder for all would let the project's crates overwrite each other. |

**Measured,** on 32 cores. A cold debug build of all tests takes 291 s, and 75 minutes of CPU. The simulator's unit tests alone take 152 s of that to compile.
All 2,746 tests took 680 s in one pool. While the tests on real processes ran, the load was mostly 13 to 30, so they wait for their slots and not for cores.

The first whole run's `compute` phase took 614 s with warm builds. The planted bugs took all of that, and every other step was over after 225 s.

**Open.** The daemon's footprint was moved to the release build too, and failed: an idle host had 32.1 MiB resident against a limit of 30. The release build of 0.5.1 had 34.8 MiB, and this debug build 26.1.
Only 4 to 6 MiB of each is the daemon's own, and the rest is the program's shared pages. That test is back on the debug build, unchanged, so nothing holds the release build to that limit.

**What failed.** Incremental caches were first shared too, by hard links. rustc rewrites some of those files in place, so the worktrees corrupted each other.
Copying a whole target folder with its sources' times also made cargo take stale test programs for fresh. The script copies no incremental state, and a new checkout is newer than what it copies.
