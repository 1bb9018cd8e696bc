# A shutdown sent guests to avoided hosts although they had other places

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** `drain --avoid` was blocked by a pinned guest when its host began to shut down. The guest was
unpinned, and went to the avoided host while another was empty.

**Cause.** Any stall made the host's own drain drop `--avoid`, for all its guests and for good.

**Fix.** Pinned guests do not count as a reason. The avoided hosts become a last resort for each guest, kept in the
drain's record as `last_resort`.

**Test.** `setup::going_down::only_the_guests_that_have_no_other_place_go_to_an_avoided_host`.

**Cost.** One optional field. A controller of 0.3.0 ignores it.
