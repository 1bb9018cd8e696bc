# The judge missed the suspension that a create had asked for

**Found by** the simulator, with `replay 15 --fenced --cuts`: "Wake was accepted, but names nothing of its kind". The judge was wrong.

**How it showed.** A guest was created suspended, and its host was cut off before it could answer. The create's answer showed the guest as lost. It was restarted suspended, which is right, and a client woke it.

**Cause.** The checker learns a guest's first stops from the create's answer, and a lost guest shows none.

**Fix.** Such a create now counts as one suspend whose outcome is unknown. That allows one suspension, from the time of that call.

**Also.** The first 1,000 plain seeds no longer reached an exchange that is answered `renounced`. Eleven of the first 4,000 do, so a change of the product misses it about one time in sixteen.
The campaign now goes on until it has reached that case too, for at most 3,000 seeds, and judges all that it plays.

**Left.** A second reader, a model, found both a little weaker than they could be. No script asserts that such a guest restarts suspended, a create that asks for a pause has the same blind spot,
and the rare case could become three times rarer unnoticed.
