# A VM that stayed through its host's reboot was called lost

**Found by** a tester, who is a model. The report of every night with such a VM listed `guest_lost` and `guest_restarted`, so an alert on losses would fire for a patch that went to plan.
The first guess was that it took an uncordon. It took only the reboot, which ends the process of a VM that is off.

**Fix.** The loss of a locked guest waits untold, as it does while a silent host may have the guest. It is dropped if the guest comes back off.
It is logged if the guest cannot come back so, if its host is retired, or if its stay ends first.

The same tester saw `guest show` advise `guest start` while starts were refused. A guest now has `locked`, which its host sets from the entry that refuses them.

**Tests.** The script `a_guest_that_stays_is_logged_as_lost_only_if_it_does_not_come_back`, which failed before the fix, and `a_pinned_vm_is_shut_down_stays_through_a_reboot_and_boots_again`.
