# A clone's move filled its destination

The tester of disks, a model, found this. Another VM there was paused with a disk error.

**Cause.** The room that a move reserved left bases out.

**Fix.** The destination also reserves the bases' size if it lacks one. A dry run does not count bases.

**Twin.** A compressed image was counted by its blocks, and arrives unpacked. The source now reads its tables for compressed clusters, whenever its size has changed by a sixteenth.
It tells the unpacked size to destinations and controllers, and `disk list` shows that. A move waits at most 2 s for the first reading, and aborts without it. At first it then went by the image's blocks, and could still fill its destination.

**Test.** `a_compressed_image_counts_as_large_as_it_arrives` and `an_image_whose_unpacked_size_is_still_being_read_does_not_move`. For bases there is only the tester's script, which needs a small file system of its own.

**Cost.** That wait and that abort, and a move can be refused for lack of room for a base. Reports of disks have a new field, `base_bytes`.
