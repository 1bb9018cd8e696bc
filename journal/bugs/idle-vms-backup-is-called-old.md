# A stopped VM's backup was called old

**Found by** the tester of records, a model.

**How it showed.** A stopped VM's folder was copied, its host rebooted, and the copy was put back. The start was refused as "older than its last run", although it had not run.

**Cause.** The VM comes back from a reboot in a new generation, and that [dates its folder](../dating-local-disks.md).

**Fix.** If a VM comes back stopped, its host notes that it did not run between the two dates. A copy from between them gets the later one, and is then judged as any other.
So a copy from before a later run stays old.

**Tests.** `a_stopped_vms_copy_stays_current_across_its_hosts_reboot` and `only_a_copy_from_within_a_rest_takes_its_last_date`.

**Failed tries.** A tester of the fix, a model, showed in the script `failed-start-and-reboot-outdate-a-copy` that the rest began too late after a start that had failed, or a try to bring the VM back.
Each has dated the folder, and is now a rest of its own, to which the next is joined. A try that may run the VM first forgets a rest that ends in its own generation, since a failed try's generation is used again.
`a_stopped_vms_copy_stays_current_across_a_failed_start_and_a_reboot` and `a_stopped_vms_copy_stays_current_across_a_failed_try_to_bring_it_back` were seen to fail first.

**Left.** The copy is refused until an operator accepts it if the host loses its notes, or reboots before it knows that a start has failed.

**Cost.** The host's notes have a new field, `disk_rests`.
