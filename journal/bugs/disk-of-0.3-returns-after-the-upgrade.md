# A ledger's disk from 0.3 came back after the upgrade

**Symptom.** It [listed a deleted guest](guest-replaced-under-0.3-returns-after-the-upgrade.md), or [forgot a dead one](guest-deleted-under-0.3.0-returns-at-the-upgrade.md).

**Cause.** 0.3 left hosts no tombstone for a lost guest, so they could not put such a disk right.

**Options.** 0.5.1 listed such guests as `maybe_deleted`, which did nothing for the forgotten one. Refusing every ledger below format 3 would
also refuse a cluster's current disk.

**Fix.** A controller keeps beside its keys that its cluster has been upgraded. It then refuses a ledger below format 3 that has a host
without a holder, as only 0.3 and earlier wrote them, and says to begin an empty one.

**Cost.** The operator removes that disk. A controller that has never seen the upgraded ledger cannot tell, and opens it.

**Test.** `a_disk_of_0_3_opens_at_the_upgrade_and_is_refused_if_it_comes_back_later`, in the controller, and `packaging/check-upgrade` from 0.2.1.
