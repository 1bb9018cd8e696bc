# A cancelled rollout was forgotten during a patch

**Found by** the second tester of leads, on 0.3.0.

**How it showed.** With `keep_finished` shorter than a patch, the runner's `finish` was `not_found`. The host stayed cordoned,
and blocked later rollouts.

**Cause.** Trimming looked only at when the rollout had ended.

**Fix.** A rollout is not trimmed while one of its hosts is handed out. The patch's timeout bounds that.

**Test.** `a_cancelled_rollout_is_kept_until_its_last_patch_has_ended`, in the controller.

**Cost.** None.
