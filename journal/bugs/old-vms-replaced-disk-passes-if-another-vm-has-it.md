# Another VM's lock vouched for the replaced disk of a VM of 0.3.0

**Found by** the second tester of real VMs, a model.

**How it showed.** A shared read-only image was replaced, and a new VM made from it. A running VM of 0.3.0 then moved to an upgraded host, and read the other image.

**Cause.** Such a source names no editions, and any QEMU's lock on the file passed for its own. QEMU's locks do not say whose they are.

**Fix.** The destination also refuses a file that was created after the guest came to its source, which the guest's clock and history tell. This covers paused and suspended VMs too.

**Rejected.** Discounting the lock of a file that has other readers would pin every VM of a shared image during an upgrade. The file's time of change also moves with `chmod` or a new link.

**Test.** `definition::tests::an_old_sources_read_only_disk_is_judged_by_its_age_and_if_the_guest_ran_by_its_lock` in `machines/qemu`.

**What cannot be fixed.** An image that was made earlier and renamed later, or whose storage keeps no time of creation, still passes if the VM sleeps or another has it open. The
old source leaves nothing else to go by.

**Cost.** Storage whose clock is ahead, by more than an image's age when the VM came to its source, makes that VM of 0.3.0 be refused.
