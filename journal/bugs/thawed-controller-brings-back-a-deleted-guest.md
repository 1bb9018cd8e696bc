# A thawed controller brought back a deleted guest

**Found by** the tester of the record, a model, on 0.3.0.

**How it showed.** A controller froze during a large create. The guest was deleted through another, and that was trimmed. On
thawing, the first recorded the guest, which was then lost.

**Cause.** A missing record was taken for one that the ledger had forgotten.

**Fix.** A create or a recovery writes a missing record only within 30 s of its claim, half of the least time for which a
deletion is kept. Later it answers `unreachable`, and an audit records the guest if it runs.

**Test.** The controller's `a_late_word_of_a_start_brings_back_no_guest_whose_deletion_was_trimmed`.
