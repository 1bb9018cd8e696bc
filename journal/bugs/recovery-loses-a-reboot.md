# A recovery loses an acknowledged reboot

**Found by** a tester, which is a model.

**How it showed.** A paused guest got a reboot after its final pause was lifted. Recovered from the destination's copy, it never rebooted.

**Cause.** The copy of its stops had the id of the request, and nothing of its effect.

**Fix.** The copy has the stamp of a pending reboot. Saved memory from before that stamp is rebooted.

**Test.** `a_recovery_keeps_a_reboot_that_came_after_a_lifted_final_pause`.

**Cost.** One field in a copy, which a keeper of 0.6.0 drops.
