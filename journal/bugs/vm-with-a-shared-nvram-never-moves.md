# A UEFI VM with a shared nvram never moved

**Found by** two testers, both models.

**How it showed.** With a local disk, or no other writable shared one, each move aborted with "Node has active parent node".

**Cause.** Such a move lets go of each shared image by its name. The `nvram` lies under a node that makes its writes synchronous, and that had no name.

**Fix.** That node is named, and let go of first. A backup removes it, so it may be missing.

**Test.** `a_vm_with_a_shared_nvram_and_a_local_disk_moves_before_and_after_a_backup`.

**Cost.** One monitor command. A VM that 0.6.0 still runs needs one backup before it can move, or a stop.
