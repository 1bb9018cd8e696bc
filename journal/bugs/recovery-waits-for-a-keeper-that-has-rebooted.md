# A recovery waited for a keeper that had rebooted

**Found by** the simulator, at seed 30016402.

**How it showed.** The host with the saved copy lost power during the claim, and was soon back. The recovery waited two minutes for the lost answer.

**Cause.** A call that waits for a disk is given up only when the keeper stops answering greetings, and its next daemon answers them.

**Fix.** The greeting names the borrowed copy, and a daemon that has not lent it refuses. One of 0.3.0 ignores the name.
Seed 32005346 then waited as long for a read that the network had lost, so such calls are sent again after 10 s and 30 s.

**Rejected.** Accepting the repeat of a claim that has been made. A rival that has read the claim and found no process takes that recovery for over.

**Test.** `a_recovery_does_not_wait_for_a_call_that_its_keeper_has_lost_in_a_reboot` and `a_recovery_does_not_wait_for_a_call_that_was_lost_on_its_way`.
