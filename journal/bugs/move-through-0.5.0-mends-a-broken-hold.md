# A move to a host of 0.5.0 makes a guest forget its restart

**Found by** the tester of the fixes to fencing and restarts, a model.

**How it shows.** The resume of a hold under which the guest had died then succeeds, and `steps` and `reboots` lose their jump.

**Cause.** That release drops the fields that it does not know.

**Fix.** Each of those facts is also a receipt, which every release carries. The next arrival on a later release restores the fields from them.
While the guest is on a host of 0.5.0, it behaves as that release's guests do. Barring such moves would block the drains that an upgrade needs.

**Test.** `a_guest_remembers_its_restart_through_a_release_that_drops_those_fields`.

**Cost.** Each such fact takes one of the guest's receipts.
