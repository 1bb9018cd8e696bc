# A namesake became the VM's disk

**Found by** the model that fixed [the frozen VM](namesake-on-the-destination-freezes-the-vm.md), by reading, and then by a test.

**How it showed.** A move was given up, and another file lay under the disk's name on its destination. The operator removed the `.incoming` file, as the host's
"move one away" allowed. When the source later lost power, the VM was recovered on the destination, from the other file.

**Cause.** The name is the mark. A destination's note beside a plain file says that the guest has gone on there.

**Fix.** A host that sees a namesake beside files that it has declined says so in their note. From then on no plain file counts as that move's. It also removes its own partial copy in the
usual time, so the operator need not.

**Test.** `a_namesake_does_not_become_the_vms_disk_when_the_partial_copy_is_moved_away`.

**Still open.** If the partial copy is replaced by such a file while the host does not look, as while its daemon is down, nothing tells them apart. A file's inode would, but a folder that is
restored or copied gets new ones. `nor_does_one_that_replaces_it_while_the_daemon_is_down` is expected to fail.
