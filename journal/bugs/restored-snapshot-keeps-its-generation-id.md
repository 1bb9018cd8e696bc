# A restored snapshot kept its generation id

**Found by** a review of the manual. It was a known issue.

**How it showed.** A VM and its restored twin had the same `generation_id`, so neither was told to reseed its random numbers.

**Cause.** A restore took the snapshot's definition as it was.

**Fix.** The id is made anew from the old one and the request's id, so a repeat asks for the same VM. QEMU gives the guest the new id when it has loaded the state.

**Test.** `a_restored_snapshot_gets_a_new_generation_id`. It compares the definitions, and does not look inside the guest.

**Cost.** A restore of such a VM that 0.6.0 began is refused if it is repeated after the upgrade.
