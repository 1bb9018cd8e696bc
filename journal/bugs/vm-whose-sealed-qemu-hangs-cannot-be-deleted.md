# A VM whose QEMU hung in a switch-over could not be deleted

**Found by** the tester of this round's fixes, a model, in [the fix for a dead QEMU](dead-qemu-is-given-the-guest.md).

**How it showed.** The source's QEMU hung while it was sealed, and the move aborted. The move stayed `switching_over`, and `guest delete` was refused.

**Cause.** A copy does not claim the guest until its QEMU answers, since the claim ends the other copy. And only a copy that has the guest can be deleted.

**Fix.** A delete tells the copy to which the guest falls that it may claim it all the same. It is then deleted as any VM whose QEMU hangs. The handoff's
rules are unchanged, since they never needed that check. The leave lapses half a second before the delete does, so a refused delete does not end the sound copy later.

**Test.** `a_vm_whose_qemu_hangs_in_a_switch_over_can_be_deleted`.

**Cost.** If the daemon dies between the claim and the deletion, the VM stays, with only its hung QEMU.

**Not changed.** `guest show` says `switching_over` for as long as no copy has the guest. A supervisor that is frozen there must be thawed or killed.
