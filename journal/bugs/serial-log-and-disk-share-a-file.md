# A serial log and a disk could be one file

**Found by.** The tester of real VMs, a model.

**How it showed.** A log was appended to a read-only image in use, and a disk was put on another VM's log.

**Cause.** Logs took no mark, and looked only for writers'.

**Fix.** Every file of a VM is marked for its use, and one function refuses uses that conflict. Logs' marks lie below
the writers', where 0.3.0 does not look, so a VM can still move to such a host.

**Test.** `cluster::vm_files::a_serial_log_is_never_a_disk`.
