# Without the kernel's log, a VM of over 128 MiB was not compared

**Found by** the tester of untried leads, a model.

**How it showed.** With `userfaultfd` forbidden, a page was changed behind QEMU's log. The move committed without it, and with
`compared_bytes` 0.

**Cause.** The comparison read a fixed 128 MiB under KVM, and nothing of a larger emulated VM.

Any comparison also gave up after a quarter of `max_blackout`, or where it could not read, and the move went on.

**Fix.** A stream ends only once all memory has been compared. If that outlasts the blackout limit, the move aborts as for any overrun. The
kernel's log is now used under KVM too, so that large VMs still fit.

**Failed first.** Reading for as long as the quarter allowed only moved the edge.

**Tests.** `an_unlogged_write_is_not_lost_for_want_of_time` and `a_part_that_cannot_be_read_fails_the_comparison`.

**Cost.** Without `userfaultfd`, the final pause grows with memory, and a large VM needs a higher `max_blackout`. On a starved host, a move
aborts that would have committed unchecked. Under KVM, a guest takes one more fault for each page that it writes in a pass, which has not
been measured on real hardware.
