# A VM that stopped writing stayed slowed

**Found by** an earlier tester, a model.

**How it showed.** A slowed VM falls idle, and is held back for the rest of that pass.

**Cause.** After the first pass, only QEMU's next look at its log tells of writes.

**Fix.** The supervisor goes on sampling a VM that has been slowed. The policy lets it go once it has spoiled next to nothing for a second,
and while the link carried an eighth of its memory. A sample of 1,024 pages cannot tell an idle guest from a slowed one any sooner.

A write that changes no byte escapes the sample. So if a round with such a release does not shrink, there is no other in that move.

**Tests.** `a_guest_that_stops_writing_is_let_go_within_its_pass` and `a_guest_whose_writes_escape_the_sample_is_let_go_only_once`.

**Cost.** A guest that misleads the sample takes one more round. A slowed VM's supervisor reads up to 4 MiB at each look.
