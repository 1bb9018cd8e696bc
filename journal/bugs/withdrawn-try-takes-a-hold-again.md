# A withdrawn try took a hold again

**Found by** the tester who checks a record of requests, a model.

**How it showed.** A try was granted and withdrawn. Sent again 33,600 commands later, it took a new hold.

**Cause.** The try's bar was looked for only in the window of receipts, and not among the digests. Its digest also went by number, and not by time.

**Fix.** A faded bar refuses the try with `too_old`, and lasts for 12 hours like a caller's request id.

**Test.** `a_withdrawn_try_never_takes_a_hold_for_12_hours` in `core/runstate/tests/tries.rs`.

**Cost.** Each withdrawn try takes the room of one request id.
