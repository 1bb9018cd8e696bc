# The reboot of a sleeping UEFI VM was lost

**Found by** the tester of VMs, a model.

**How it showed.** A guest suspended itself, and was rebooted and woken. Its old kernel went on.

**Cause.** QEMU keeps the CMOS's note of a sleep through a reset, and OVMF follows it.

**Fix.** Each reset clears that byte.

**Test.** `a_vm_that_is_rebooted_in_its_sleep_boots_anew`.

**Cost.** One more write to QEMU's CMOS at each reset. Not timed.
