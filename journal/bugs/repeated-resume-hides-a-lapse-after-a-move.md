# A repeated resume hid a lapsed hold once its guest had moved

**Found by** the tester of the fixes to holds and moves, a model.

**How it showed.** A hold lapsed on a process of 0.3.0, and the resume with `try_id` got `too_old`. The guest moved to a new process, where the repeat got 200.

**Cause.** 0.3.0 bars a withdrawn try with a plain note. The fix of [the lapse that `try_id` hid](resume-with-try-id-hides-a-lapsed-hold.md) used that same note for a success.

**Fix.** A success is filed as an answer, and a plain note gets `too_old`.

**Test.** `a_withdrawal_that_release_0_3_0_has_served_is_never_called_a_success` in `core/runstate`.

**Cost.** Each such receipt is a few bytes longer.
