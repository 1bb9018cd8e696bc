# A deleted VM still locked its disk

**Found by** the tester of VM operations, a model. A create on the disk of a VM that had just been deleted was refused for good: "another VM is using it".

**Cause.** A copy left the host's registry when its supervisor had gone. Its QEMU ends after that, and keeps the locks while it frees its memory.
`destroy` waited for it, but the watcher of the process was quicker.

**Fix.** A VM's copy is gone only when its supervisor's whole process group is, for everybody who asks.

**Test.** `a_vm_is_not_deleted_until_its_qemu_has_ended`.

**Cost.** A delete takes as long as QEMU needs to end, and a VM whose supervisor died is called lost that much later.
