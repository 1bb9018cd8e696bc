# A lost VM's disk was forgotten once it was moved aside

**Found by** the tester of disks, a model.

**How it showed.** After five seconds without the file, the VM could never be recovered, and its host was safe.

**Cause.** A note without files passed for the rest of a removal.

**Fix.** It stays, as `damaged`, unless the daemon has removed the files itself, another host has the VM or later disks, or no VM has them.

**Test.** `a_lost_vms_disk_counts_again_once_it_is_back`.

**Cost.** Such a host is not safe to reboot until the file is back, or the VM is deleted.
