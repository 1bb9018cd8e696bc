# A restored snapshot takes a lost VM's disk

**Found by** the tester of the operator's tools, a model.

**How it showed.** Snapshot a VM that has a read-only shared image, and delete the VM. Create `db` on another host with that image as a writable disk, and let it write
nothing. Cut that host's power and start it again, so that `db` is lost. `snapshot restore` succeeds, and `host recover` then fails, since another VM is using the disk. A
create with that disk is refused.

**Cause.** `control/controller/src/guests/create.rs` skips `claim_disks` for every restore, where only a lost VM's own saved copy needs that.

**Fix.** A restore claims its files as a create does.

**Test.** `a_snapshot_is_restored_neither_onto_another_base_nor_onto_a_lost_vms_disk`.

**Cost.** A restore is refused a file that a lost VM claims.
