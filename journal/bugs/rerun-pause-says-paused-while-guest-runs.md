# A rerun of a pause said "paused" while the guest ran

**Found** by the tester of clients, a model. A pause under `--request-id` lost its reply and was withdrawn. The rerun
printed "paused at epoch 1", with no hold.

**Cause.** The withdrawal ended the hold and left the pause's receipt, so the rerun got the first answer, which nobody
had seen.

**Fix.** The client withdraws [only its try](rerun-pause-ends-the-acknowledged-hold.md), which voids the receipt, so
the rerun takes a new hold. The hold can also have ended by an operator's resume. So a pause with a `try_id` is refused
as `too_late` whenever its hold is gone, and any repeat is if another name broke the hold. A plain repeat after its
owner's own resume still gets the first answer, as promised.

**Test.** `a_rerun_of_a_pause_that_failed_takes_a_hold` and `a_rerun_is_refused_once_its_hold_has_ended` in
`engine/http/tests/server/reruns.rs`; `a_repeated_pause_is_not_told_of_a_hold_that_another_has_broken` in
`core/runstate`.

**Cost.** The refusals are the authority's, so a guest that an earlier release started gets them once it has moved.
Breaking a hold files one more receipt.
