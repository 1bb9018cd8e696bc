# A move failed a read of an IDE CD

**Found by** the test that crosses commands with acts, in its first run. The move committed, and the guest's read without DMA ended with an error. Firmware reads that way.

**Cause.** QEMU's stream has neither the sector that comes next nor its size. By reading, it also forgets whether a packet that the guest has yet to write is for DMA. SATA has no such state between two steps.

**Fix.** A stop reads the drive's status, and lets the guest run for up to 100 ms until no command waits for it. If one still does, a move or a snapshot is refused, and says why.
Lifting the final pause was tried first. Tries under a long limit are 10 s apart, and the last one blamed the hold.

**Test.** `a_vm_amid_a_command_for_its_ide_cd_is_paused_but_neither_moved_nor_saved`, and `no_act_harms_a_read_of_an_ide_cd_without_dma`.

**Cost.** One or two commands of the monitor in each stop of a VM with an IDE CD. A guest that reads it without a rest, or was paused amid a read, moves only once it has run on.
