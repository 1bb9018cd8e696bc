# An interrupted restore leaves images that `disk list` does not show (open)

**Found** as a known issue of 0.5.0. The images that were whole stay on the host, and a rerun takes them up.

**Cause.** `disk list` shows the copies of VMs' disks, from their notes. An upload belongs to no VM until a create names it, like any file that an operator
puts there. No fix was tried: it needs a list of a folder's other files, and a way to delete them, which are new features.

**Test.** `the_image_of_a_restore_that_got_no_further_is_listed`, which is expected to fail.
