# Open: a VM cannot leave storage that fails for good

**Found by** a model, by reading. No test has run on NFS.

**How it shows.** After NFSv4 has dropped a host's locks, each write through the open files fails. The VM keeps its `disk_error` hold, and cannot move.

**Why it stays.** A move needs a flush at the source, since the guest's memory counts on the writes that it has made. Opening the files anew would not do either: without the locks,
another program may have written them, and the memory would then corrupt the disk.

**Test.** `a_vm_leaves_a_host_on_which_its_disk_takes_no_flush` is expected to fail. A local folder whose syncs fail stands in for NFS.
