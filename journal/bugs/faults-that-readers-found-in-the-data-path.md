# Faults that readers found in the new data path

Two reviewers, models that wrote none of [the data path](../one-data-path.md), read it. They found no way in which plain use loses a write or runs a VM twice. They ran nothing.

## Mended

| Trigger | Effect | Fix | Test |
| --- | --- | --- | --- |
| A shared image fails to write back | The kernel reports that once to each open file. The flush before a stop ignored it on a duplicate of the descriptor that the move flushes later, so the VM could move without that write. | The first flush opens the file anew. | `the_flush_before_a_stop_opens_each_disk_for_itself`, seen to fail. It shows only that the file is opened anew: no real error was staged. |
| A final pause is lifted while local disks send their rest | The guest wrote again, and the move aborted with "a stopped guest has written to them". | That is an error only under the same hold. | None yet |
| QEMU answers `query-migrate` with a number | The runner's thread panicked. | It reads the answer without changing it. | `answers_of_an_unknown_form_do_not_end_the_runner`, seen to fail |
| A VM that lost a write is saved in a later move, before the first source has compared it | The source took `lost` for the end of its duty, and the recovery ran that memory. | The controller notes it in the lost guest's record, and the recovery takes the hold. Keeping the source waiting would have kept its host from rebooting, and let the guest run for a moment. | `a_guest_that_is_saved_in_a_later_move_before_its_hold_is_recovered_with_it`, seen to fail |

The first costs one `open` for each disk at a start, and the others nothing.

## A limit

A tenant that controls its QEMU can write around the log, which ends the trust in its host's. A reader proposed to wait for a second VM's miss. But a host cannot tell that tenant
from a faulty kernel, and the second VM would pay with a write. So the first miss still counts, and the table of faults says so.

## Open, with no marked test

| Trigger | Effect | Likely cure |
| --- | --- | --- |
| A shared image fails to write back, and a backup's flush (`backup/still.rs`) or an earlier move's gets the error | The next move's flush succeeds, and the VM moves without that write. A third reviewer found these twins of the first fault. | One method flushes a drive, and remembers a failure. |
| A VM has `compare_memory` | Its move says `equal_before_handoff`, but that comparison covers only RAM. Flash and video memory are compared before the final pause, and not once they are frozen. | Have the tracker compare the pages after RAM in that pause. |
| A move is at its last chance while a wait for a slow disk is pending | It stops reading the log, which alone ends that wait, and aborts at its deadline. | `check_log` looks at the oldest wait itself. |
