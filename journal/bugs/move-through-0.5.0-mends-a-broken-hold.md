# A move to a host of 0.5.0 makes a guest forget its restart

**Found by** the tester of the fixes to fencing and restarts, a model.

**How it shows.** The resume of a hold under which the guest had died then succeeds, and `steps` and `reboots` lose their jump.

**Cause.** That release drops the fields that it does not know.

**Open.** The guest then behaves as every guest of 0.5.0 did, and this ends with the upgrade. Barring such moves would block the drains that
an upgrade needs.

**Test.** `a_broken_hold_stays_so_through_a_release_that_does_not_know_of_that`, which is expected to fail.
