# A namesake became the VM's disk

**Found by** the model that fixed [the frozen VM](namesake-on-the-destination-freezes-the-vm.md), by reading, and then by a test.

**How it showed.** A move was given up, and another file lay under the disk's name on its destination. The operator removed the `.incoming` file, as the host's
"move one away" allowed. When the source later lost power, the VM was recovered on the destination, from the other file.

**Cause.** The name is the mark. A destination's note beside a plain file says that the guest has gone on there.

**Fix.** The note has the inode and birth time of each file that the move made, and says that they are still arriving. Until the host has confirmed
their plain names in the note, no other plain file counts. Afterwards any does, so a folder can still be copied or restored. The confirmation follows the blackout.

**Twins.** A file that replaced `.incoming` during the copy got the disk's name, and one that replaced it between two tries was taken for the first one's work.
The first now aborts the move, and the second is filled anew.

| Weighed | Trouble |
| --- | --- |
| Note a namesake when the host sees one | Built first. It missed a file that came while the daemon was down. |
| Note the arrival before the renaming | Two more syncs in each blackout. |
| Rename a token together with the disks | A power cut can keep one renaming and not the other, which then looks just like a namesake. |

**Test.** `a_namesake_does_not_become_the_vms_disk_when_the_partial_copy_is_moved_away` and the two after it, `disks_beside_namesakes` in the model, and
`namesakes_that_replace_incoming_files_are_neither_booted_nor_removed` in the simulator.

**Cost.** Two more writes of the destination's note in each move. If a host loses power just after the guest arrived, and its folder is copied before the daemon has run again,
that copy reads `damaged`. Nothing removes it. On a file system without birth times, a namesake that gets the same inode still passes.
