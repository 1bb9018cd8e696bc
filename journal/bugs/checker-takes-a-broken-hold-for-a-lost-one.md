# The checker takes a broken hold for a lost one

**Found by** a model that ran `scenarios/unattended.toml`. It was never released.

**How it showed.** A night with restarts ended with broken promises, for guests that had been restarted under a hold.

**Cause.** It did not know that such a resume ends the hold and gets `hold_lapsed`.

**Fix.** It allows that answer only if it has seen a restart between the pause and the resume. The guest must still stand until the resume
was sent.

**Test.** `only_a_restart_under_it_lets_a_hold_end_early_as_lapsed`.

**Cost.** None to the product. The checker allows that one answer.
