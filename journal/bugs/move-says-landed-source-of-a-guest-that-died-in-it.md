# A move said that a dead guest had landed on its source

**Found by** the tester of the core, a model.

**How it showed.** The source's process died during the copy. The guest was `lost`, and the move said `landed: source` for good.

**Cause.** The copy met the death first, and called the part off. The rules marked `kept` before they had been told that the process was gone.

**Fix.** A copy that fails through its own machine lets the rules hear of a death first. A supervisor reports its QEMU's end as a failure just before it exits, so that is given 0.25 s,
unless the guest is in its final pause.

**Test.** `a_guest_that_dies_in_the_copy_has_not_landed_on_its_source`, and `a_vm_whose_qemu_dies_in_the_copy_has_not_landed_on_its_source`.

**Cost.** A move that a living VM's supervisor fails aborts 0.25 s later. The guest runs meanwhile.
