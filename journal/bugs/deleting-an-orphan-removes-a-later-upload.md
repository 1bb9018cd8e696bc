# Deleting an orphaned disk removes a later file of its name

**Found by** the tester of the operator's tools, a model.

**How it showed.** Create a VM with the local disk `root.raw`, and delete the VM. Remove that file by hand, and at once upload another image as `root.raw`. After 15 s,
`disk list` shows it as the deleted VM's orphan, with 0 B of data, and `disk delete ID --orphaned` removes it. With 40 s between the removal and the upload, the note is
gone and the image is safe.

**Cause.** A note knows its files only by name, and an upload ignores notes. `settle` in `node/host/src/local_disks/settle.rs` removes whatever has the noted names.

**Fix.** An upload takes its path out of a deleted VM's note, and is refused that of any other VM.

**Test.** `a_deleted_vm_gives_up_just_the_paths_that_a_new_vm_or_an_upload_takes`.

**Cost.** An upload is refused a path that an undeleted VM's note has, even if the file is gone.
