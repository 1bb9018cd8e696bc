# A move erased the UEFI variables that were stored during it

**Found by** the tester of VMs, a model.

**How it showed.** A guest stored a counter while it moved. The move committed, the file lost those values, and the VM never booted again.

**Cause.** QEMU does not log writes to its flash, so the destination had it as of the first pass, and wrote that over the file. Our checks
covered only RAM.

**Fix.** The final pause sends the changed pages. For an old source, the destination reads the file. See [UEFI's
variables](../uefi-variables.md).

**Test.** `a_variable_that_is_stored_after_the_first_pass_of_a_move_is_kept`, `a_stale_flash_gets_every_write_that_its_file_has` and
`every_block_of_a_vms_memory_has_a_known_fate_in_a_move`. One move each from a supervisor of 0.5.0, with a shared raw, a shared qcow2 and a
local store, kept every value.

**Cost.** A UEFI VM's stream is parsed and copied once more, and the final pause reads 528 KiB. Not timed. The saved state has a new field, `mends_flash`.
