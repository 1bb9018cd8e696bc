# A repeated `finish` ended a later patch

**Found by** a tester, which is a model. After a timeout and a retry, the first `finish` came again. The host was `done` in mid-patch. A repeated `begin` took the host again, and a repeated skip did nothing if the ledger had lost it after a retry.

**Cause.** The turn did not know which requests it had served.

**Fix.** It keeps the hashes of its last 32, through retries. They are stored, carried and lost with what they changed.

**Test.** `a_repeated_begin_or_finish_leaves_a_later_patch_alone` and `a_repeated_skip_acts_if_the_turn_has_gone_back_to_an_earlier_retry`.

**Cost.** About 20 bytes a request in the host's intent.
