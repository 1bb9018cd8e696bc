# Finished uploads took every thread, and a VM died

**Found** by the tester of limits, a model. After 223 small uploads, a QEMU could start no thread for its disk, and aborted.

**Cause.** Each upload kept a sleeping thread for two minutes.

**Fix.** One thread sweeps them all.

**Test.** `uploads_share_one_thread` in `machines/qemu/src/backup/uploads.rs`.

The tester's script now stops early, since its host [refuses the third VM](drain-kills-vms-at-the-thread-limit.md). With two
VMs, its 250 uploads took the host from 18 threads to 19, and both lived.

**Cost.** None known. It uses fewer threads.
