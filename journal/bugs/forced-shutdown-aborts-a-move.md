# No bug: a forced shutdown aborts a move

**Found by** a tester of disks, a model, as a lead.

**Why it is none.** Cutting the power ends the QEMU whose stream is the copy. The move aborts with "the VM's power was cut", and the VM is stopped on its source, as P2 says of an abort.
The next move takes it along stopped. To keep the first one alive, the cut would have to wait for a copy that can take hours. The manual now says so.

**Test.** `a_forced_shutdown_aborts_a_copy_and_the_stopped_vm_then_moves`. It never failed.

**Cost.** None, since nothing was changed.
