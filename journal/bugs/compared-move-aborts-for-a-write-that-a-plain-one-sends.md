# A move with `compare_memory` aborted for a write that a plain one sends

**Found by** `no_fault_in_a_move_costs_a_flushed_write_or_leaves_a_file`, once, on a busy machine.

**How it showed.** A move with no fault aborted with "memory differs". Nothing was lost.

**Cause.** Such a VM's source sent only the freed pages and [those in doubt](emulated-vm-loses-a-write-in-a-move.md), and left any other
write that QEMU had not logged for the sums to show. We take that for this abort's cause, but the page that differed is not known.

**Fix.** Every source compares all its memory with what it has sent, and sends what differs. So sums that differ now mean a fault that a plain
move would have committed.

**Test.** `a_write_that_no_log_shows_does_not_abort_a_move_that_compares_both_hosts`.

**Cost.** The final pause of such a VM reads its memory once more, if it has no balloon.
