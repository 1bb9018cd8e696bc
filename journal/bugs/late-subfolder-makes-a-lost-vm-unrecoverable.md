# A late subfolder made a lost VM unrecoverable

**Found by** the tester of leads and known bugs, a model.

**How it showed.** A drive within the local folder was mounted after the daemon's start, and its disks were never listed again.

**Cause.** That of [its twin](lost-vms-disk-is-forgotten-once-moved-aside.md).

**Fix.** The same.

**Test.** `a_lost_vms_disk_counts_again_once_it_is_back`.

**Cost.** That of its twin.
