# Faults that readers found in the new data path

Two reviewers, models that wrote none of [the data path](../one-data-path.md), read it. They found no way in which plain use loses a write or runs a VM twice. They ran nothing.

## Mended

| Trigger | Effect | Fix | Test |
| --- | --- | --- | --- |
| A shared image fails to write back | The kernel reports that once to each open file. The flush before a stop ignored it on a duplicate of the descriptor that the move flushes later, so the VM could move without that write. | The first flush opens the file anew. | `the_flush_before_a_stop_opens_each_disk_for_itself`, seen to fail. It shows only that the file is opened anew: no real error was staged. |
| A final pause is lifted while local disks send their rest | The guest wrote again, and the move aborted with "a stopped guest has written to them". | That is an error only under the same hold. | `a_move_outlasts_a_final_pause_that_is_lifted_while_the_disks_send_their_rest`, seen to fail. Its first form passed without the fix, since the rest fitted the buffers. |
| QEMU answers `query-migrate` with a number | The runner's thread panicked. | It reads the answer without changing it. | `answers_of_an_unknown_form_do_not_end_the_runner`, seen to fail |
| A VM that lost a write is saved in a later move, before the first source has compared it | The source took `lost` for the end of its duty, and the recovery ran that memory. | The controller notes it in the lost guest's record, and the recovery takes the hold. Keeping the source waiting would have kept its host from rebooting, and let the guest run for a moment. | `a_guest_that_is_saved_in_a_later_move_before_its_hold_is_recovered_with_it`, seen to fail |
| A backup's flush, or an earlier move's, gets that one report | The next move's flush succeeded, and the VM moved without the write. | `Drive::flush` remembers a failure until the VM's files are opened anew. | `a_flush_that_has_failed_for_one_caller_fails_for_the_next`, seen to fail. Its error is that of `/dev/null`, not of a write-back. |
| A VM has `compare_memory` | Its move said `equal_before_handoff`, though the pause had compared only RAM. | The tracker compares the pages after RAM in that pause. | `a_pause_that_compares_memory_finds_a_missed_write_outside_ram`, seen to fail on a real QEMU |
| A move is at its last chance while a wait for a slow disk is pending | It no longer read the log, which alone ended that wait, and aborted at its deadline. | Asking for the pending wait looks at the disks. | `a_wait_for_a_slow_disk_ends_though_nobody_reads_the_log`, seen to fail |

The first costs one `open` for each disk at a start. The fourth keeps a running VM on its host after one failed flush, even if the storage recovers. A later flush cannot
show that the write is there, since the kernel may have dropped it. QEMU treats a buffered image the same way.

## Not a fault

A comparison passes over the pages that are still owed. That is sound: a page stops being owed only when a lane begins to read it, which is after the comparison,
and a copy with an owed page cannot be sealed. A miss on such a page goes unnoticed, but is not lost.
`a_page_that_a_check_passes_over_as_owed_is_sent_with_its_missed_write` shows it.

## A limit

A tenant that controls its QEMU can write around the log, which ends the trust in its host's. A reader proposed to wait for a second VM's miss. But a host cannot tell that tenant
from a faulty kernel, and the second VM would pay with a write. So the first miss still counts, and the table of faults says so.
