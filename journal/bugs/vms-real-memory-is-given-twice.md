# The real memory that a VM had yet to touch was given twice

**Found by** the model that listed the known bugs, in the docs.

**How it showed.** A host with 1,000 MiB took a VM of 920 MiB, which cannot fit beside its QEMU. By reading, it also took any number of VMs that fitted one by one, if it offered that much.
The kernel would have killed one when they grew.

**Cause.** The check of real memory was made for the stand-in, which has touched all of its memory when its launch ends, in the supervisor's own process.

**Fix.** A VM needs 128 MiB and 1 MiB a vCPU more, for QEMU. What it has yet to touch stays set aside for as long as the copy lives, also under the next daemon. QEMU's memory counts as touched.

**Test.** `setup::real_limits::memory_that_a_vm_and_its_qemu_have_yet_to_touch_is_not_given_twice`.

**Cost.** A host can no longer be overbooked with idle VMs, and one full of small VMs refuses some before its `--memory` is used up. Each launch reads a few files in `/proc` for each VM.
The allowance is an estimate: 64 MiB of it is the emulator's code buffer.
