# A disk of an odd size stops a VM for good in a handoff with libvirt

**Found by** a tester, which is a model, on 0.6.0. With a raw disk of 10^9 bytes whose first block is a hole, an import said "running" of a guest that never ran again. An export tried ten resumes a second without end.

**Cause.** For direct I/O QEMU then assumes an alignment of 4096, and refuses to write such an image. A QEMU that has loaded a stream asks for that only at `cont`.

**Fix.** An export gives such a disk the page cache, and [is undone after any lasting refusal](../when-libvirt-refuses.md). An import refuses a shared one in its dry run, by QEMU's own trial read. Whatever that misses, our QEMU takes the disks once before theirs is killed.

**Test.** `a_disk_that_ends_within_a_page_stops_no_vm`, and `an_export_is_undone_if_libvirts_qemu_cannot_take_the_disks`.

**Cost.** An import's pause has two more commands of the monitor, which open each image once more. That was not measured.
