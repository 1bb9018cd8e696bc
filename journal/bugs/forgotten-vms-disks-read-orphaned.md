# A forgotten VM's last disks read `orphaned`

**Found by** the simulator, when local disks were built.

**How it showed.** The ledger and every host that knew of a VM lost their disks, but its local folder stayed. The copy was listed like a deleted VM's, its host was safe to reboot,
and `disk delete --orphaned` destroyed it.

**Cause.** The lack of a record was taken for a deletion.

**Fix.** The ledger keeps the id of each deleted guest, and the note names the last guest that started on the files. A copy is `orphaned` only if that guest is known to be deleted.
Otherwise it is `in_doubt`, no command removes it, and it keeps its host from being safe. The operator creates the VM on it again, or removes its files.

**Weighed.** Keeping the VM's definition in the note, so that it comes back as lost. A deleted VM would then come back too, if its host had missed the deletion.

**Test.** `a_vm_is_remembered_by_its_disks_when_every_other_record_is_lost`. The simulator's operator now tries to remove such a copy as orphaned, which fails a seed if it works.

**Cost.** After an empty ledger, so are the disks of a VM whose deletion no host carries any more. A note that an earlier release wrote may not show that its guest started,
until its first tick, and is then judged as before.
