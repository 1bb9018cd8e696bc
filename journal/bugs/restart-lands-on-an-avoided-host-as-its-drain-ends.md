# A restart landed on an avoided host as its drain ended

**Found by** the tester of the fixes to patch nights, a model, in [the first fix](stopped-vm-lands-on-an-avoided-host.md).

**How it showed.** A host rebooted in its drain, which was then done. Two seconds later its 12 guests restarted on the avoided host, though another had room.

**Cause.** Only running drains were asked.

**Fix.** A drain that is done counts too, while its cordon keeps the guest from its host. A cancelled one does not.

**Test.** `a_guest_that_restarts_after_its_hosts_drain_keeps_off_the_hosts_that_this_avoided`.

**Cost.** None known. A drain whose record has been trimmed avoids nothing.
