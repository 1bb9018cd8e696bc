# An upload beside a move froze the VM

**Found by** the tester of backups, a model.

**How it showed.** An image was uploaded to a move's destination, under the path of the arriving disk. It was stored, and the VM [ran nowhere](namesake-on-the-destination-freezes-the-vm.md).

**Cause.** A moving disk's plain name is free on both hosts, and an upload looked only at that. On the source it would have kept an aborted move from taking the name back.

**Fix.** No new file gets a name whose `.incoming` or `.leaving` exists. That is checked when the file is begun and when it is named, in the one place that makes uploads, bases,
new disks and the images of backups.

**Test.** `no_image_is_stored_under_a_name_that_a_move_has_claimed`.

**Cost.** Two more looks at the folder for each new file, which is refused a name that a move has. Not timed.
