# An imported UEFI VM landed in the firmware's shell

**Found by** the tester who followed other projects' bug reports, a model.

**How it showed.** A domain that boots the default loader was imported with its variables, and never tried its disk.

**Cause.** The disk had a new address, so OVMF listed it behind the shell.

**Fix.** A UEFI VM's disks get boot indices, in their order.

**Test.** `a_disk_that_is_new_to_the_variables_is_tried_before_the_shell`.

**Cost.** None known. No field or refusal is new.
