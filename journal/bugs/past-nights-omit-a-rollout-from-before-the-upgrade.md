# Past nights left out a rollout from before the upgrade

**Found by** the tester of upgrades, a model.

**How it showed.** A rollout began under 0.4.0 and ended under 0.5.0. `rollout report` did not list it, nor did the live page.

**Cause.** Both listed only `rollout_started` events.

**Fix.** They list each rollout at its first event.

**Test.** `a_night_is_listed_once_although_the_log_lacks_its_start`.

**Cost.** None known. No field or refusal is new.
