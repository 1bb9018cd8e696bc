# On a guest of 0.2, the repeat of a good resume got `stale_epoch`

**Found** by the testers of the operator's tools and of the core, both models. A resume by `pause_request_id` succeeded.
After a restart of the daemon, its repeat said that the hold had been broken.

**Cause.** Such a guest grants that resume however the hold ended, so its daemon judges in its place. It kept who had
ended which hold only in memory.

**Fix.** The daemon keeps nothing. It finds the hold's epoch, and resumes by epoch under a request id made of the
pause's and the caller's name. The guest's own receipt then gives every later daemon the same verdict. That also closes
a gap in which the hold could lapse between the look and the resume.

**Test.** `only_a_hold_that_something_else_ended_is_refused_by_any_daemon` in `old_resumes.rs`.

**Cost.** Up to three more receipts for each such resume, on guests of 0.2 alone.
