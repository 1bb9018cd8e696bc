# A sleeping VM of 0.3.0 could not move to a later host

**Found by.** The tester of the fixes to reboots and VMs, a model.

**How it showed.** A suspended VM with a read-only disk had moved under 0.3.0. Upgraded hosts refused it until it was
woken.

**Cause.** The [check for a namesake](move-swaps-a-read-only-disk.md) needs some lock of the source's on the disk,
and such a VM holds none.

**Fix.** A destination no longer refuses a read-only disk when it opens it. A later source names its editions at the start of its stream,
and those decide. A stream without them is from 0.3.0, and is judged at the arrival: a guest that was running must have had a QEMU's lock on the disk, and
the file [must not be younger](old-vms-replaced-disk-passes-if-another-vm-has-it.md) than the guest's stay on its source.

**Test.** `definition::tests::an_old_sources_read_only_disk_is_judged_by_its_age_and_if_the_guest_ran_by_its_lock` in `machines/qemu`.

**Cost.** A VM of 0.3.0 whose image was replaced is refused only in its final pause. A replaced disk now aborts a move, where the host had refused to prepare it.
