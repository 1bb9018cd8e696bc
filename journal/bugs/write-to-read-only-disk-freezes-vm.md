# One write to a read-only disk stopped a VM for good

**Found by.** The tester of system interfaces, a model.

**How it showed.** A boot loader wrote a sector. The VM got a `disk_error` hold, and each resume repeated the write.

**Cause.** Every disk had `werror=stop`.

**Fix.** A read-only disk reports the error to the guest.

**Test.** `cluster::vm_files::a_write_to_a_read_only_disk_fails_and_the_vm_goes_on`.
