# A clone's move filled its destination

The tester of disks, a model, found this. Another VM there was paused with a disk error.

**Cause.** The room that a move reserved left bases out.

**Fix.** The destination also reserves the bases' size if it lacks one. A compressed image, which grows on its way, is still
counted by its blocks, and a dry run does not count bases.

**Test.** Only the tester's script, which needs a small file system of its own.
