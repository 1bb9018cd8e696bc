# An interrupted restore left images that `disk list` did not show

**Found** as a known issue of 0.5.0. The images that were whole stayed on the host, and no command showed or removed them.

**Cause.** `disk list` shows the copies of VMs' disks, from their notes. An upload had none until a create named it.

**Fix.** An upload to the local folder gets a note as soon as it is whole. It is then an orphan like a deleted VM's disk: a create takes it over, and
`disk delete --orphaned` removes it. The create asks no controller about that note, so a restore still works while hosts are awaited.

**Test.** `the_image_of_a_restore_that_got_no_further_is_listed`.

**Cost.** One more sync for each image. An uploaded base stays listed as orphaned, though it cannot be deleted while a VM uses it.
`disk list` has no part in shared folders, so it does not show an upload to one.
