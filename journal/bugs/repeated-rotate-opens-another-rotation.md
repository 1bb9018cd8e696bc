# A repeated `rotate` opened another rotation

**Found** by the tester of clients, a model. Repeated after its `finish`, it made new keys again.

**Cause.** The request id was thrown away.

**Fix.** Before the first step, hashes of the id and its terms go among the revocations, with the oldest keys of that time. A
repeat does nothing once those keys are gone. The keyring could not hold this, since nodes of 0.5.0 drop what they do not
know of it.

**Test.** `a_repeated_rotate_opens_no_other_rotation_even_after_a_lost_ledger` in `testing/system/setup/left_out.rs`.

**Cost.** Every host carries one more entry for each `rotate`.
