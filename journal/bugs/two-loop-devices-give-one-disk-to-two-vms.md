# Two loop devices gave one disk to two VMs, and a VM booted another part of its loop file

**Found by** a tester, a model.

**How it showed.** Two VMs wrote one file through two loop devices, or through one and the file's own name. After a power cut that swapped two loop devices on one file, a VM booted the other's part.

**Cause.** A VM looked for other VMs' locks only on its device's partitions. A loop device's identity was its file, without the offset.

**Fix.** It also looks at the loop file, at each loop device that overlaps, and at devices with the same serial number. A part's identity has its offset.
One that 0.6.0 noted without the offset still opens, and is as weak as it was until `device_ids` is reset.

**Not noticed.** A rival on another machine that has its own loop device, or one whose process has died. The ledger could compare identities, but a serial number or a file's name may mean other storage on each host.

**Tests.** `a_file_has_one_vm_however_many_loop_devices_show_it` and `the_parts_of_a_loop_file_are_different_disks`.

**Cost.** Each disk that opens reads the list of devices in `/sys`. A host of 0.6.0 does not boot a new VM on a part of a loop file.
