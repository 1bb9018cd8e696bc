# An accepted copy of a stopped VM's folder did not boot

**Found by** a tester, a model.

**How it showed.** A local folder from the VM's run was put back after its shutdown. With `.accept-HOST` in it, the start was still refused.

**Cause.** An older date was refused before the host looked for that file, and each noted stop makes such a copy older.

**Fix.** The file now accepts any copy from the VM's present stay on that host, which then gets the present date.

**Test.** `a_stopped_vm_starts_on_an_older_local_folder_once_that_is_accepted`. The fix costs nothing.
