# Power was cut though the file said `check`

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A new fence file took the permission back, but had mode 644. Nothing showed that, and a host that was cut off lost its power.

**Cause.** A file that could not be used left the old policy in force.

**Fix.** Such a file allows no cut. Its last switches are still asked, and each shows `switch_broken` with the cause. A change of the file now also starts the tests of switches over, and wakes the hosts that are silent.

**Test.** `a_file_that_cannot_be_used_allows_no_cut_and_shows_as_a_broken_switch`, on a lab with the real agent.

**Cost.** No host is cut while the file cannot be used, even if the last one allowed that.
