# A lost guest that 0.3.0 had deleted came back at the upgrade

**Found by** the tester of the latest fixes, a model. [An earlier fix](old-ledger-forgets-a-lost-guest-with-a-used-name.md) caused it.

**How it showed.** Hosts were upgraded before the controller. A guest was lost and deleted, and its record trimmed. After the controller's upgrade it
was listed as lost, and `host recover` booted it.

**Cause.** A host reports a dead guest until a controller tells it to stop, which 0.3.0 never does. The new controller looked for the hash of the
deleted id, and 0.3.0 keeps only that of the name.

**Fix.** The name alone decides at the first audit of a host that only 0.3.0 has recorded. Such a host has no holder entry. One that this release has ever
recorded carries that entry and gives it back first, so a disk from before the upgrade is not mistaken for an upgrade. The refused id's hash is
written too, in case the ledger restarts before the host has forgotten the guest.

**Test.** `a_dead_guest_whose_deletion_the_last_release_has_trimmed_stays_deleted`, in the controller.

**Cost.** If a ledger goes back to an old disk before this release has first audited a host, a dead guest there whose name was used before is forgotten, as
0.3.0 forgets every dead guest.

**Why that cannot be fixed.** In one history a guest was lost and deleted, and its record trimmed. In the other a namesake was deleted and trimmed, the disk was copied, and then the guest was made
and died. Both leave a ledger with only the name's hash, and a host that reports the dead guest, and 0.3.0 recorded nothing else. Listing it as `maybe_deleted` would bring back,
at every plain upgrade, the deleted guests of this bug, and make their names ambiguous.

**Test of what stays.** `a_dead_guest_with_a_used_name_comes_back_on_an_old_disk_at_the_upgrade`, in the controller, is expected to fail.
