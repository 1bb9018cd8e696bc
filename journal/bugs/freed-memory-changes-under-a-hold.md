# Memory that was freed during a move kept its old content

**Found by** the tester of VMs, a model.

**How it showed.** A guest freed pages that had been sent, and was paused. Its checksum differed between the two hosts.

**Cause.** The kernel's log shows writes, and a discard is none.

**Fix.** The comparison also takes each page that was sent with content and is now absent.

**Test.** `memory_that_is_freed_after_it_was_sent_arrives_as_zeros` now compares the checksums under one hold.

**Cost.** Those pages are sent in the final pause. In the tester's case that lasted 197 ms, in a debug build on a busy machine.
