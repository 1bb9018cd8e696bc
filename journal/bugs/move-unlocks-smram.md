# A move unlocked the memory of system management mode

**Found by** a tester, a model, from QEMU's later fixes.

**How it showed.** After a move, a q35 no longer had the firmware's lock on the memory at 0x30000, and the guest's root could write there.

**Cause.** The chipset takes the lock only after the firmware has asked whether it has one. QEMU 10.0 does not move that fact, and clears the register as it loads it.

**Fix.** If the stream's register is set, the destination asks the same question just before the load. That also serves imports and files. An export still loses the lock, in libvirt's QEMU.

**Test.** `a_move_keeps_the_lock_on_the_memory_of_system_management_mode`.

**Cost.** Four monitor commands in the blackout of such a VM.
