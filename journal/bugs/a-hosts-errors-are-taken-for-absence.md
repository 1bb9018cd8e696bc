# A host took what it could not read for absent

**Found by** the design review, a model, by reading 0.3.0.

**How it showed.** No script showed these. Each now has a test.

| Cause | Fix | Test |
| --- | --- | --- |
| Notes in memory that could not be read were none, so the disk's older revocations passed for all. | The host takes no token until a controller has given it the revocations. | `the_disks_notes_do_not_pass_for_whole_...` |
| A withdrawal in memory that could not be read was dropped. | It is read again every 2 s. | `a_withdrawal_in_memory_that_cannot_be_read_is_read_again` |
| A guest that took 200 ms to answer had no holds, which ended the alert on old ones. | It counts as it last was, and its holds go on ageing. | `the_stuck_hold_of_a_guest_that_does_not_answer_goes_on_ageing` |

**Cost.** None.
