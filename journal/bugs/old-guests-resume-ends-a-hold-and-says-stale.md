# On a guest of 0.2, a refused resume ended a hold

**Found** by the tester of leads, a model, in runs with faults. A resume by `pause_request_id` came just before its
pause. The pause got 200, and the resume ended its hold but got `stale_epoch`.

**Cause.** The daemon read the holds, saw none, and cancelled the pause to ask whether it had had one. The pause landed
in between, and the daemon took its own cancel for another's.

**Fix.** It no longer reads first. It cancels under a name that no token has. In one step the guest then either bars the
pause, or refuses and names the hold, which is [resumed by epoch](old-guest-repeated-resume-is-refused.md).

**Test.** `a_resume_that_races_its_pause_succeeds_and_leaves_no_hold` in `old_resumes.rs`.
