# An imported VM booted from the wrong disk

**Found** by the tester of backups, a model. With `vda` and a SATA disk `sda`, it booted `sda`.

**Cause.** Disks were sorted by name across buses.

**Fix.** As in libvirt, buses keep the order in which they first appear.

**Test.** `the_disk_that_libvirt_boots_comes_first` in `cli/stillpoint/src/client/guest/import/tests.rs`.

**Cost.** None known. A new import may order such a domain's disks differently from one by 0.5.0.
