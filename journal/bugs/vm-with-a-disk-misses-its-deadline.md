# A VM with a writable disk missed its deadline

**Found by** the fault table, played with real VMs. Release 0.3.0 meets the deadline, by a guess.

**How it showed.** One host fell silent in the switch-over, and the outcome waited for it. 18 of 72 cells failed.

**Cause.** A [pledged](../pledges.md) copy may have to go on from a file, and the file of such a VM had no memory, since the other
copy may have written to the disks. So its hosts gave no pledge.

**Fix.** A host that saves only for its pledge has the other host's word that nothing ran there, and saves the memory too. The file names
each writable disk's size and time of modification. A recovery loads the memory only if they are unchanged, and otherwise an operator may boot the VM as before.
It then sets that time itself, before the VM runs, so the memory serves once even if the host loses power with its metadata unwritten.

**Weighed.** Saving memory always, and letting the recovery decide. A source's QEMU takes its disks back to save, and would name their times only
after a copy that ran had written.

**Test.** `the_move_of_a_vm_with_a_writable_disk_has_an_outcome_though_its_source_is_silent`, and three after it. The model checks that the other copy
of such a save never ran.

**Cost.** That save writes the VM's memory. A supervisor of 0.3.0 cannot, so its host still gives no pledge. A tester found [three ways to lose the memory](unasked-recovery-boots-a-pledged-vm-afresh.md) all the same.
