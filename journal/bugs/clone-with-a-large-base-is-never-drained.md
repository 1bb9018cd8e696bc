# A clone with a large base was never drained

The tester of disks, a model, found this. Each try ran out of time, and the next began at zero.

**Cause.** Deadlines left bases out.

**Fix.** Hosts report their size, and it counts as if the destination lacked them.

**Test.** `a_clones_deadline_has_time_for_its_base`.

**Cost.** A clone gets a longer deadline than it needs where its base is present.
