# A repeated pause denies that it stopped the guest

**Found by** the audit's new drill of restarts.

**How it showed.** After a restart, the repeat of a pause said `was_executing: false`, and its first answer `true`.

**Cause.** The answer was made from the inherited hold, which did not know.

**Fix.** The hold keeps that.

**Test.** `a_pause_whose_hold_has_outlived_a_restart_gets_its_first_answer`.

**Cost.** A hold has a new field, `was_executing`.
