# A drain put a spread peer beside a lost VM's disks

The tester of patch nights, a model, found this. The group's rule then refused the recovery.

**Cause.** A lost member had no place.

**Fix.** Its only possible place counts as its own. See [homes](../homes-of-lost-guests.md).

**Test.** `no_spread_peer_goes_where_a_lost_vm_has_its_only_disks`.

**Cost.** A spread group has one place fewer while such a member is lost.
