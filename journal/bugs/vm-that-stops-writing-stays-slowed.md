# Open: a VM that stops writing stays slowed

**Found by** an earlier tester, a model.

**How it showed.** A slowed VM falls idle, and is held back for the rest of that pass.

**Cause.** After the first pass, only QEMU's next look at its log tells of writes.

**Fix.** None was tried. The supervisor's sample would have to go on in later passes, and the policy to follow it.

**Test.** `a_guest_that_stops_writing_is_let_go_within_its_pass`, which is expected to fail.
