# A move's retry missed that a stopped clone's base was replaced

**Found by** a model that read [the fix for a stopped VM's retry](stopped-vms-retry-sends-its-whole-disk.md). No release has it.

**How it showed.** A stopped clone's move was cancelled, its base was replaced by a larger one, and it moved to the same host. There it read the base's data where it had zeros.

**Cause.** What a source owes depends on the base: zeros beyond its end are not sent, and a block that the clone only partly covers is sent with the base's bytes. But only a change of the clone's own file began the copy anew.

**Fix.** What is owed outlives a QEMU only if the bases are unchanged too.

**Test.** `a_stopped_clones_retry_keeps_its_zeros_over_a_base_that_has_grown`, which was seen to fail first.

**Cost.** A stopped VM's retry sends its whole disk if a base has a new ctime.
