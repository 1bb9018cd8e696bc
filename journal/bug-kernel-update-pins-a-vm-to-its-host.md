# A kernel update pinned a VM to its host

**Found by.** The tester of the fixes to reboots and VMs, a model, before the fix that caused it was released.

**How it showed.** After its initrd was replaced, the VM could never move, and its drain was blocked.

**Cause.** Every move demanded the same bytes.

**Fix.** Only a move in the first ten seconds for which the VM has run since a reset does.

**Test.**
`cluster::vm_files::a_vm_reboots_from_the_initrd_that_it_started_with_and_moves_to_another_once_it_has_booted`.
