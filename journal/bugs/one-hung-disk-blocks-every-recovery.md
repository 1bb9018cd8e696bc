# One hung disk blocked every recovery

**Found by** the tester of stress, a model, on 0.3.0.

**How it showed.** A host that had never seen the guest had a hung data folder. Every recovery said that this host did not
answer.

**Cause.** Each host read its folder for each recovery, with no time limit.

**Fix.** A daemon remembers every saved copy and record that it has listed or begun to write. If the disk fails or takes 250
ms, and none is the guest's, it answers from that. Otherwise it says that its disk does not answer. A time limit in
`FileDisk` alone would have changed only the words of the refusal.

**Test.** `afresh::a_hung_disk_that_never_had_the_guest_does_not_hold_up_its_boot`.

**Cost.** A daemon that has never read its folder still has to be excused.
