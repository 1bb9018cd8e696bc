# A resume with `try_id` succeeded although its hold had lapsed

**Found by** the tester who checks a record of requests, a model.

**How it showed.** A hold lapsed or was broken, and the guest ran. The job's resume by `pause_request_id` and `try_id` got 200, so it took a torn backup for good.

**Cause.** That resume is a withdrawal, and withdrawals were made for daemons, which only need to know that no hold is left.

**Fix.** The withdrawal of a caller's own try is judged as a resume by request id is. Its bar keeps the outcome, so a repeat gets the same one, and later `too_old`. A guest process of 0.3.0 cannot
tell, so its daemon answers `too_old` unless the try's hold is still in force.

**Test.** `a_callers_withdrawal_succeeds_only_if_the_hold_has_lasted_until_then` in `core/runstate/tests/tries.rs`, and `old_pauses::tests` in `machines/supervisor`.

**Cost.** On a process of 0.3.0, the repeat of a withdrawal that succeeded gets `too_old`, which confirms it too. A `try_id` in the form of an automatic id is the Rust client's, and is only withdrawn.
