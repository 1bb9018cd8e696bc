# Who can call a snapshot off, and until when

## The problem

Testers, which are models, found two wrong answers. A call-off in the file's last sync succeeded, and the file stayed; stress met that with no fault.
And between two tries any token could call a snapshot off. Reading the code gave more ways to the first: the call-off comes after the
snapshot's answer, after its daemon has died, or at a host to which the guest has moved while the file is being written.

## The options

None was measured.

| Option | Trouble |
| --- | --- |
| Remove the file after a late call-off | A daemon that dies in between leaves it, and another host cannot do it. |
| Look for the file at each resume by request id | A resume would wait for the disk. |
| Ask the guest before the file gets its name | A snapshot would fail because its guest has left. |
| **The daemon decides once between "called off" and "kept"** | Chosen. It covers only a call-off that reaches that daemon in time. |
| **The daemon tells the guest, under the hold, that the capture is whole** | Chosen for the rest. The guest then refuses a call-off unless that daemon has served it. |
| The caller in the snapshot's own receipt | Release 0.4.0 drops a new field, and takes another fingerprint for a reused id. |
| **A second receipt, under the hold's epoch, with a hash of the caller** | Chosen. Every release carries it. |

## What it costs

A snapshot's hold lasts one more call to the guest's process, and leaves three more receipts. A try that was captured whole and then left
no file cannot be called off: the answer is `too_late`, and a repeat is a new try.

Before the first try, an id belongs to whoever uses it first, [except for a snapshot](bugs/request-ids-are-shared-by-all-tokens.md). A bar that held for one token only would let a pause
through after a job with a new token had been told that it was cancelled.

## Tests

In the simulator: `a_snapshot_that_is_called_off_in_its_last_flush_is_either_refused_or_kept`, which had ignored the call-off's own answer,
`a_call_off_is_too_late_for_a_file_that_is_kept_wherever_the_guest_is` and `only_its_caller_calls_off_a_snapshot_between_tries`.
