# An idle VM was slowed, and its move aborted, in a long pass

**Found by** the tester of VMs, a model. A VM that wrote nothing during a second pass of over a minute was slowed step by step, and its move could abort
with a false verdict.

**Cause.** QEMU reads its dirty log every 5 s of a long pass, and counts a new pass that has the rest of the old one. The policy wanted each pass a quarter
smaller than the last, which none with over 20 s left can be.

**Fix.** After a pass of 4 s or more, the policy takes what was left of it out of both sizes. That compares what was written with what was sent. It is in the
daemon, so it also serves VMs that 0.3.0 started. Counting only whole passes was rejected: a VM that does out-write its link would be slowed minutes later.

**Test.** `a_long_pass_is_judged_by_what_was_written_against_what_was_sent`. It came with the fix, whose argument it needs; the tester's script showed the bug before.

**Cost.** None known. `rounds` still counts as QEMU does.
