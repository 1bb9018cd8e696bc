# Five ways in which a move hurt a VM

All came from using the kernel's log only as a check on QEMU's. [One data path](../one-data-path.md) has the options.

| Symptom | Cause | Now | Test |
| --- | --- | --- | --- |
| A slow disk read aborted a move, for "missed writes". | Direct I/O filled pages after they had been hashed. | They are compared once the read has ended, and never held against the log. | `a_page_that_a_slow_disk_fills_is_sent_again_and_not_held_against_the_log` |
| Memory that the guest freed aborted it. | Only the final pause looked for discarded pages. | Every scan names them. Freeing 3 GiB midway gave a blackout of 57 ms. | `discards_and_what_the_save_writes_are_named_and_stay_so_if_the_pause_is_lifted` |
| A move took three times its reserve of memory. | A map had the hash of each written page, beside the tally. | There is one hash and a few bits a page. The supervisor of a VM of 3.75 GiB grew by 12 MiB. | None but that measurement |
| An abort left a VM without its huge pages. | A logged write splits one. | They are joined again, at the cost of copying each. 1,202 MiB of 1,202 came back. | `an_abort_gives_a_vm_its_huge_pages_back` |
| About 4 in 100 moves under pauses aborted. | QEMU drained its stream under a caller's pause, and could not go on. | QEMU has no stream. | `no_move_aborts_or_runs_a_guest_under_a_hold_however_pauses_cross_it` |
