# Open: a VM that stops writing stays slowed

**Found by** an earlier tester, a model.

**How it showed.** A slowed VM falls idle, and is held back for the rest of that pass.

**Cause.** After the first pass, only QEMU's next look at its log tells of writes.

**Test.** `a_guest_that_stops_writing_is_let_go_within_its_pass`, which is expected to fail.

**A fix that was undone.** 853cc555 sampled memory in later passes too, and let a guest go once the sample stood still. An idle VM was then let go 23 s into a pass of 44 s.
With it, two tests in the conformance suite's `throttle.rs` did not end in 290 s on a busy machine. They [take nearly as long without it](hot-vms-move-hardly-ends-on-a-busy-host.md).
But it is not cleared either. A page counts once in each pass, so a guest that has spoiled all of its pages looks idle, and letting that one go can cost all the rounds so far.
