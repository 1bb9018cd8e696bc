# A new host vouched for a revoked token

**Found** by the tester of [the fix for old disks](controller-on-an-old-disk-takes-a-revoked-token.md), a model, before any release had that fix. With the old hosts down, a restored
controller took a revoked token again once a new host had joined, or an old one came with an empty data folder.

**Cause.** Any host's audit counted as the answer, although such a host has only the list that this ledger gave it.

**Fix.** The record of a host that comes without notes, while no host has answered and others are awaited, says that it does not count. That lasts through restarts of the ledger,
until another has answered.

**Test.** `a_controller_on_an_old_disk_refuses_a_revoked_token_while_no_host_is_up` in `testing/system/setup/left_out.rs`.

That has the wiped host, and `a_host_that_joins_a_controller_on_an_old_disk_does_not_vouch_for_a_revoked_token` a new one.
Its first version never saw the new host listed, and was dropped. The daemon's log had the reason: it shared a machine with a stopped host's guest,
and was rightly refused as that host under a new name. Removing the guest's runtime folder did not hide its process. The new host now has a machine of its own.

**Cost.** After the loss of a site, the old tokens work again only once the old hosts are retired or excused.

**Left.** A host on an old disk, or a blank one whose first audit broke off after it was given its entry, counts as [one of those that must answer](old-host-vouches-for-a-revoked-token.md).
