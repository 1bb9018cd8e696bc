# A refused restore leaves its images on the host

**Found by** the tester of the operator's tools, a model.

**How it shows.** Back up a VM with a local disk. Drain another host, and run `backup restore FOLDER --host THAT --name web2`. It uploads every disk, and is then refused,
since the host is cordoned. The refusal names the images, but `disk list` does not show them, and no command removes them.

**Cause.** `check_can_create` in `cli/stillpoint/src/client/backup/restore.rs` checks the name and the host's QEMU, but not its cordons or room. Nothing takes an upload
back.

**Fix.** It checks the host's cordons, problems and memory first. A refusal that arises during the upload still leaves the
images and names them, and a repeat uses them.

**Test.** `a_restore_sends_nothing_to_a_host_that_takes_no_guests` in `testing/system/cluster/vms/backup_folders.rs`.

**Cost.** A restore asks about the host before it uploads. Not timed.
