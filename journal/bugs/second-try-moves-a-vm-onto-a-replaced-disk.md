# A second try moved a VM onto a replaced disk

**Found by** the second tester of real VMs, a model, before the fix that caused it was released.

**How it showed.** A read-only image was replaced. The first destination of a drain hung with its copy started, the second try committed, and the guest read the other image.

**Cause.** Editions were compared only where the guest's own mark was not seen on the file. Since [a copy is no longer refused when it opens the disk](upgrade-pins-a-sleeping-vm.md),
the first try's copy had that mark on the wrong file, and passed for the source.

**Fix.** Editions are always compared, each as its open file is now. So a disk that was only touched still agrees with itself.

**Test.** `cluster::vm_files::a_copy_that_lingers_does_not_vouch_for_a_replaced_read_only_disk`.

**Cost.** A disk that is touched just as a move begins, or whose new time one host has yet to see, can abort that one attempt.
