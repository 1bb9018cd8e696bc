# A resume by request id succeeded for a hold that had lapsed

**Found** by the tester of the core, a model. A job held a guest through 33,000 other commands. The hold lapsed, the
guest ran, and the job's resume by `pause_request_id` got 200.

**Cause.** Only the pause's receipt links its request id to its hold. It had left the window, and no receipt was read as
no hold.

**Fix.** When a hold ends and its receipt is gone, the receipt is filed again. Once that too has left the window, [its
digest](old-repeat-acts-again-on-a-hot-guest.md) gives `too_old`. A resume that names a live hold is no longer
refused for an old `seen_epoch`: had it acted, the hold would be gone.

**Test.** `a_resume_by_request_id_fails_if_a_hold_that_outlived_its_receipt_did_not_last` and
`a_hold_that_lives_is_ended_however_old_its_resume_is` in `core/runstate/tests/old_requests.rs`.

**Cost.** A guest that an earlier release started gets this once it has moved.
