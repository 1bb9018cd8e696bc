# The backup of a huge disk held up its VM for 30 s

**Found** by the tester of [the fix for such disks](disk-of-16-tib-has-no-backup.md), a model. At 16 TiB, a busy VM's QEMU often answered nothing for 30 s.

**Cause.** QEMU fills a new filter's bitmap by reading and then writing each fresh page, 8,192 at that size. Each write makes the kernel interrupt the cores
that run vCPUs. On a crowded virtual machine that takes milliseconds, and 99% of the main thread's samples were there. The huge trim, which was suspected
first, had no part in it.

**Fix.** From 1 TiB on, the filter is made while the vCPUs are stopped. That stop counts in `hold_ms`.

**Test.** `the_extra_stop_for_a_huge_disk_ends_by_itself_and_undoes_no_pause` covers the new stop. No test shows the stall, which needs slow interrupts.

**Cost.** The backup of a disk of 1 TiB or more stops the VM once more. That stop was not timed.
