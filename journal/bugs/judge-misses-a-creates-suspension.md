# The judge missed the suspension that a create had asked for

**Found by** the simulator, with `replay 15 --fenced --cuts`: "Wake was accepted, but names nothing of its kind". The judge was wrong.

**How it showed.** A guest was created suspended, and its host was cut off before it could answer. The create's answer showed the guest as lost. It was restarted suspended, which is right, and a client woke it.

**Cause.** The checker learns a guest's first stops from the create's answer, and a lost guest shows none.

**Fix.** Such a create now counts as one suspend whose outcome is unknown. That allows one suspension, from the time of that call.

**Also.** The first 1,000 plain seeds no longer reached an exchange that is answered `renounced`. Eleven of the first 4,000 do, so a change of the product misses it about one time in sixteen.
The campaign now goes on until it has reached that case too, for at most 3,000 seeds, and judges all that it plays.

**Since.** A second reader, a model, found both a little weaker than they could be. So scripts now pin them: `a_guest_whose_create_is_answered_lost_restarts_in_the_state_that_was_asked_for`,
also for a pause, and `a_source_takes_its_guest_back_when_its_go_is_answered_with_a_renunciation`.
