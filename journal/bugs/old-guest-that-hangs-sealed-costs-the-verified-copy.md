# A guest of 0.2 that hung sealed cost the verified copy

**Found by** the tester of leads, a model. The destination dropped its copy while the source's process was still sealed. When that
was killed, nothing was left.

**Cause.** For such a process the daemon marks `kept` before it gives the order, and the destination took the mark for the deed.

**Fix.** A whole copy ends only on a `kept` whose part has finished, which it does when the process confirms. If the process dies
first, the copy is saved. The rule is the destination's, so it also protects the guests of a source that runs 0.3.0.

**Test.** `a_whole_copy_outlasts_a_source_that_has_yet_to_confirm_that_it_keeps_the_guest`. The model no longer takes that mark
for having gone on when it judges the end of a copy.

**Cost.** The guest is saved and not revived, since nobody knows whether the process read the order.
