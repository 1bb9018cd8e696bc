# Limit: a move on a saturated machine can abort with no fault

This tells of 0.5.1. Since then [streams and final pauses outlast stalls](outlasting-stalls.md), and only the abort after the seal is left of it.

A model traced three tests that had each failed once on a loaded machine. The governor played no part in the first two.

| Test | Cause | Now |
| --- | --- | --- |
| `a_flood_of_holds_on_one_guest_harms_nobody` | The test's own client was short of CPU and refused most pauses unsent, as it should. The flood ended before the guest was full. 5 of 6 failed on two shared cores. | It floods until the guest says that it is full. 6 of 6 passed. |
| `large_guests_with_tight_deadlines_take_turns_at_their_one_destination` | Beside 12 busy loops on one core, copies got 3.5 to 6.2 MiB/s of 11.4, and missed their 7 s. In a traced run the governor set no cap. 3 of 3 failed. | An eighth of the link and of the memory, so the same times. 3 of 3 passed. |
| The table's move after a fault | 212 ms passed between the seal and the destination's answer. In a lab that step includes two round trips to the lab's own process. It came again on two crowded cores. | Unchanged |

**A late stream cannot catch up.** `--link` promises that no period carries more than the rate and about two turns, and a final pause's bytes must not queue
behind more than those. Time in which a stream's threads did not run is therefore lost. Time slices of 1 ms and 0.6 ms for those threads changed nothing: six
aborts in each run. A wider window might lose less, and was not tried. It could not remove the loss.

**A late final pause must end.** Before the seal it is lifted and tried again, up to four times. After it, the source takes the guest back at the limit, since
waiting would break `max_blackout`. A second seal under the same attempt would let a late `ready` for the first pass for the second, so the retry is a new
attempt, which a drain makes by itself.

In both cases the guest runs on where it was, and the reason names the rate or the step.

**Not explained.** On two cores that other work also filled, `etcds_leader_fails_just_before_commit` failed 2 of 4 runs. Of its five failed cases, one overran
after the seal, three had outcomes 0.5 to 1.5 s late, and one missed its deadline with 0.0 MiB left at 1.0 MiB/s. That is the governor's least rate, so it may still
take scheduling delay for a queue in later rounds. That run was not traced.

**Test.** `cluster::starved::a_move_meets_its_deadline_on_a_host_that_is_short_of_cpu`, which failed then. It lets the source's daemon run for a twentieth of the time.
