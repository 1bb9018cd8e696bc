# An unasked recovery booted a pledged VM afresh

**Found by** the tester of VMs, a model, in [the fix for their deadline](vm-with-a-disk-misses-its-deadline.md).

**How it showed.** A VM that was saved for a pledge lost its memory without a word, in three ways.

| Cause | Fix |
| --- | --- |
| The recovery chose a host of 0.3.0, which ignores the memory. | It chooses none, unless an operator names it. |
| QEMU rewrites a qcow2 image's persistent bitmaps in the save itself, so the disk seemed written. | Such a VM gives no pledge, and its outcome waits. |
| The daemon died after the supervisor had set the disks' times, and before the launch was answered. | The times are set after that answer. |

In any other case an unasked recovery now refuses to boot the VM. It stays lost with its file, and `guest recover` boots it.

**Weighed.** Naming the disks' times after the stream, for the bitmaps. QEMU takes its disks back once more when the save is over.

**Test.** `a_vms_saved_memory_is_not_used_with_a_disk_that_has_been_written_since`,
`a_vm_that_was_saved_for_a_pledge_does_not_come_back_on_a_host_that_would_boot_it` and `a_vm_whose_save_would_rewrite_its_bitmaps_gives_no_pledge_and_keeps_its_memory`. The crash was shown only by the tester's scripts.

**Cost.** A VM with such bitmaps misses its deadline if one host falls silent in the switch-over.
