# A drain killed VMs at a limit on threads

**Found** by the tester of limits, a model. Three moves with local disks used up the 32 threads that the host had kept, and
QEMUs aborted.

**Cause.** Only arrivals were checked, and nothing counted the threads that QEMU starts for its disks.

**Fix.** A host keeps back 64 threads for each VM, which is the most that QEMU starts for disks. A source with VMs reserves
each move's threads first. It waits for other moves, and refuses if there are too few even for one. A smaller pool in QEMU
would have slowed disks, and missed the VMs that run already.

**Test.** `no_arrival_start_backup_or_move_takes_the_threads_that_a_vm_may_need` in `testing/system/setup/vm_threads.rs`.

**Cost.** Under a low limit a host takes fewer VMs, and sends them one at a time.

At first a lone move needed 82 spare threads. The tester of that fix showed that a host which 0.5.0 had filled could then never be
emptied, so it needs 16.
