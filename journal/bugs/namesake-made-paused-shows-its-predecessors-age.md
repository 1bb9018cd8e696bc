# A guest that is made paused under a used name shows its predecessors' age

**Found by** a tester of clients' records, a model. [An earlier fix](repeat-by-name-acts-on-a-later-guest.md) caused it, and it was never released.

**How it showed.** The hold of a restore that had taken under a second was 20 s old, in the census too.

**Cause.** A guest takes its namesake's clock, on which the inherited requests end. It did so after the creator's hold had been taken at 0.

**Fix.** That hold and the history move with the clock.

**Weighed.** Starting the clock at 0, and moving the requests' times. Those are rounded up, so a name that is used every few minutes would keep them for ever.

**Test.** `a_namesake_that_is_made_paused_has_a_new_hold_and_history`.

**Cost.** None.
