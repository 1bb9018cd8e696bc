# A snapshot that was called off was taken all the same

**Found by** the testers of the record and of the clients, both models.

**How it showed.** A resume by the snapshot's request id succeeded, and yet the guest was stopped and a file was kept. There were three ways.

| When the call-off came | Cause | Fix |
| --- | --- | --- |
| After a try that had left no file, as when its daemon restarted | The guest had a receipt for the request's id, so it barred nothing. [The next try has another id](../snapshot-repeats.md). | The guest follows its receipts to the next try's id, and bars that. |
| While the guest was slow to stop | The daemon knew of a snapshot only once it had its hold. | It notes the call as it arrives. |
| While a repeat waited for the first try | The draft was dropped, which woke the repeat, before the next try was barred. | The try is barred first. So is one that has overrun its hold. |

**Limit.** A guest that 0.3.0 started keeps the first way until it moves, and may call a barred try `invalid`.

**Cost.** Any token could then call a snapshot off between two tries, until [its receipt named its caller](../call-offs.md).

**Tests,** in the simulator: `a_call_off_bars_the_repeat_of_a_try_that_left_no_file`, `a_snapshot_is_called_off_while_its_guest_is_slow_to_stop` and
`a_repeat_that_waits_for_its_first_try_does_not_outrun_a_call_off`.
