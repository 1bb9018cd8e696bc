# An added disk was opened before the hook

**Found by** the tester of VMs, a model.

**How it showed.** `--add-disk` failed for a volume that the hook would have mapped.

**Cause.** A change opened its new disks by a way of its own.

**Fix.** They are opened with the others, after `prepare`.

**Test.** `a_change_maps_the_volume_that_it_adds_and_unmaps_the_one_that_it_removes`.

**Cost.** A change that adds a disk waits for the hook's `prepare` first. Not timed.
