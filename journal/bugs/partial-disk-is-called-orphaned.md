# An unfinished copy of a deleted VM's disk is called orphaned

**Found by** the tester of a record with VMs, a model.

**How it showed.** On links of 2 Mb/s, run a local clone with a `size`, and let it write. Put its base on a second host too. Begin a
move there, cancel it once `disk_bytes` is above 0, wait 7.5 s, and delete the VM. The second host's copy was `partial`, and
`GET /v1/disks` now calls it `orphaned`, like the whole one. The documents say that a VM can be created on such a copy.

Its host removes it within seconds. A create there with the old definition gets 409 before that, and 200 afterwards. That VM
boots a new, empty clone, with none of the old writes. The whole copy stays on the first host.

**Cause.** `state_of_disks` in `control/state/src/guests/disks.rs` tests for a missing owner before it tests for
`FilesAre::Incoming`. The host's `settle` in `node/host/src/local_disks/settle.rs` removes the same copy as a fragment.

**Fix.** An unfinished copy is `partial`, with or without a VM.

**Test.** `an_unfinished_copy_of_a_deleted_vms_disks_is_no_orphan`.

**Cost.** None known. Only the listed state changes.
