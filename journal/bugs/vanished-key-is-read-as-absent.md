# A key that had vanished from one etcd member was read as absent

**Cause.** No checksum shows a missing key, and the search for rot takes an hour in a large store.

**Fix.** After each range that a controller reads, the other members count its keys at the same revision. One that agrees is enough. Otherwise the read fails, and the next goes elsewhere.
Reading everything twice would also do, at twice the bytes.

**Test.** `a_key_that_has_vanished_from_a_large_store_is_not_read_as_absent`.

**Cost.** One walk of the others' indexes when a controller loads the ledger, which has not been timed. If none answers in 3 s, the read stands.
