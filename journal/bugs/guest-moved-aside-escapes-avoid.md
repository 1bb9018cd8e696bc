# A guest that was moved aside escaped its own host's `--avoid`

**Found by** the tester who followed the first testers' leads, on 0.3.0.

**How it showed.** One drain had planned to move a guest aside. A second then took that guest's host and avoided the planned
destination. The guest went there.

**Cause.** A step was judged only by the limits of the drain that had planned it.

**Fix.** A step is dropped once another drain has its source. That drain then moves the guest, under all its own limits.

**Test.** `a_guest_is_not_moved_aside_from_a_host_that_another_drain_has_taken`.

**Cost.** The first drain may be blocked until the second has moved the guest.
