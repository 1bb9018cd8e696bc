# The disks' throttle ignored `--min-progress`

**Found by** the tester of disks, a model.

**How it showed.** A VM with a `min_progress` of 0.5 rewrote 8 MiB at 62 MiB/s. Its move slowed it to 8 MiB/s.

**Cause.** The floor was a share of the blocks that the guest dirtied between two harvests, while the throttle limits every byte that it writes.

**Fix.** The floor comes from QEMU's count of written bytes, over the last second or two before the throttle. Only a guest that has a `min_progress` is counted.

**Test.** `a_guest_that_rewrites_a_few_blocks_keeps_its_share_of_all_that_it_writes`.

**Cost.** Such a guest's move asks QEMU for that count, and may take longer, since the guest is slowed less. Not timed.
