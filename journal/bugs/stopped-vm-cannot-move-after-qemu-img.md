# A stopped VM could not move once its image had been replaced

**Found by** the tester of disks, a model.

**How it showed.** After `qemu-img convert` and `mv`, each destination said that the source did not have the file open.

**Cause.** The mark stayed on the old file until a QEMU started, and a destination looks before that.

**Fix.** A stopped VM's supervisor looks at its shared disks' names twice a second, and marks a new file. A destination waits up to 1.5 s
for a mark.

**Test.** `a_stopped_vm_moves_with_an_image_that_has_just_been_replaced`.

**Cost.** Storage that is not shared is refused 1.5 s later.
