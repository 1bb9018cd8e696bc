# Open: a sleeping VM of 0.3.0 cannot move to a later host

**Found by.** The tester of the fixes to reboots and VMs, a model.

**How it showed.** A suspended VM with a read-only disk had moved under 0.3.0. Upgraded hosts refused it until it was
woken.

**Cause.** The [check for a namesake](bug-move-swaps-a-read-only-disk.md) needs some lock of the source's on the disk,
and such a VM holds none.

**Fix.** None yet. The refusal stays, since the bug that the check mends gave a guest wrong data. The next try is to
decide at the arrival, when the source's release and the guest's run state are known.

**Test.** `definition::tests::a_read_only_disk_without_a_lock_is_not_refused_before_its_source_is_known` in
`machines/qemu`, which is expected to fail.
