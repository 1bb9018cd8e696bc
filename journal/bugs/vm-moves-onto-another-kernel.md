# A VM moved onto another kernel

**Found by.** A model that checked the earlier fixes against what they were to make true.

**How it showed.** An initrd was replaced under a VM that had run for 10 s. After a move, a restore or a recovery, its next reboot used the new
one, and panicked in the test. Within those 10 s the move was refused.

**Cause.** Each copy made its sealed copies from the paths.

**Fix.** [The files travel in the stream](../a-vms-files-travel.md).

**Tests.** `cluster::vm_files::a_vm_boots_from_its_own_initrd_after_an_update_a_move_and_a_recovery` and
`a_restored_vm_boots_from_the_initrd_that_its_snapshots_vm_had`.

**Cost.** Both files are sent in each move, and stored in each snapshot. A VM that passes through a host of 0.3.0 takes that host's files.
