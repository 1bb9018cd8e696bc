# A folder that went back within one stay booted as current

**Found by** an earlier tester, a model.

**How it showed.** A local folder is put back to a time after its VM last moved there or was recovered. The older disk boots.

**Cause.** The note changed only with the guest's generation.

**Fix.** The note [counts ticks](../dating-local-disks.md): at each start, reboot and ordered shutdown, and every five minutes while the VM runs. The host's notes and the ledger keep the last.
A copy that lacks it is `in_doubt`, and boots only if an operator accepts it.

**Test.** `a_stopped_vm_does_not_start_with_a_folder_from_before_its_last_run`, `a_host_that_is_restored_whole_to_before_a_vms_last_run_boots_no_older_disk`, and
`a_host_that_goes_back_within_one_run_of_its_vm_boots_no_older_disk` in the simulator.

**Left.** A volume that is rolled back to after the last tick looks like one whose host lost power then. Only a write to another machine before each of the guest's flushes would tell them apart.
A [copy of the folder](restored-folder-boots-as-current.md) does not.
A stopped VM's image that is replaced without its note counts as the operator's choice.

**Cost.** A write of the note at each tick, for which a start, reboot or shutdown [waits](../dating-local-disks.md). Notes, reports and the ledger have the ticks as new fields. An older copy needs an operator's word.
