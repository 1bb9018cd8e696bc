# `stillpoint withdraw` gave up on a lost guest, which came back paused for good

**Found by.** The tester of etcd and the operator's tools, a model.

**How it showed.** A pause's answer was lost with the client's network, and the guest was then saved in a switch-over. The process
got `lost` and ended in silence. `guest recover` brought the guest back with the hold.

**Cause.** The client gives up at a final refusal and names the pause to its caller. The process ignored that.

**Fix.** It sends the withdrawal again after any refusal that proves nothing, after 1 s and then up to 5 s apart.

**Test.** `cluster::holds::the_withdrawer_waits_for_a_lost_guest_that_is_recovered_with_its_hold`.

**Cost.** For a guest that stays lost, the process lives until the ttl or 12 hours have passed, or the guest is deleted.
