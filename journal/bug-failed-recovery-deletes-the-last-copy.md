# A recovery used up the last copy, and was refused

**Found by** the tester who checks the record of requests, a model.

**How it showed.** The recovered process was killed while its host noted the start. The call got `not_here`, as if nothing had happened, and the next recovery got `lost`.

**Cause.** The controller passed on the error of the host's last look at the guest.

**Fix.** The call gets `unreachable`, and says that the guest has started and is gone. Its repeat answers with the guest as it is now.

**Test.** `a_recovery_whose_guest_dies_at_once_is_not_refused_as_if_it_had_kept_the_copy` in the simulator.

**Cost.** None.

**Left.** The copy is still used up, as by any recovery whose guest dies later. The process could take commands, and nothing shows that it took none.
`a_recovery_whose_guest_dies_at_once_keeps_the_copy` is expected to fail.
