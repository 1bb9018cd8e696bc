# Open: a VM whose QEMU hangs in a switch-over cannot be deleted

**Found by** the tester of this round's fixes, a model, in [the fix for a dead QEMU](dead-qemu-is-given-the-guest.md).

**How it shows.** The source's QEMU hangs while it is sealed, and the move aborts. The move stays `switching_over`, `guest show` and `guest delete` are refused, and nothing names QEMU.

**Cause.** The source does not claim the guest until its QEMU answers, and no copy is deleted while the right to run is open. A supervisor that hangs there has the same effect.

**Considered,** by reading. Deleting would have to end both copies inside the handoff, which changes its rules. The move's reason keeps only the first cause, which is the abort. Neither was built.
Nor may the supervisor kill its QEMU unasked, since the other copy may be gone. The earlier fix stays, since without it this VM is lost when QEMU dies. Killing that QEMU now lets the other copy go on.

**Test.** `a_vm_whose_qemu_hangs_in_a_switch_over_can_be_deleted`, which is expected to fail.
