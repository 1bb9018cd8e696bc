# A copy to a much slower host never got past its first batches

**Found by.** The tester of patch nights and monitoring, a model.

**How it showed.** From a fast host to one with 512 KiB/s, or after a link was lowered in mid-copy, nothing more was
sent until the deadline. `lowered-link-stops-a-running-copy` is the same bug.

**Cause.** The destination confirms a batch when its link would have carried it, and says every 200 ms that it is alive.
Each such frame was counted as if the link had been idle, which began the batch's wait anew.

**Fix.** While a batch waits, a small frame adds only its own time.

**Test.** `cluster::links::a_copy_gets_on_although_each_batch_takes_its_destination_long`, and
`small_frames_delay_a_waiting_claim_only_by_their_own_time` in the schedule.
