# A new etcd member said that it had been replaced, if its predecessor had ever rejoined

**Found by.** The tester of etcd and the operator's tools, a model.

**How it showed.** A member lost its disk and rejoined, and its machine was later replaced. The others were restored from copies older
than both. The new member exited at every start.

**Cause.** It knew [its predecessor](replaced-member-evicts-its-successor.md) by an id, and a member gets a new one at each rejoin.

**Fix.** It also notes the predecessor's address, and the ledger's term and point at the replacement. A member at that address is the
predecessor if the others have not reached that term or point.

**Test.** `remnants::a_new_member_rejoins_others_that_know_its_predecessor_by_an_earlier_id` in `engine/etcd`.

**Cost.** A replaced member could already mistake a successor that founded an empty ledger at its predecessor's address. That no longer
needs the predecessor to have been a founder. It still takes the seat only while the successor is down.

**Tried first.** Telling an empty ledger from a restored one by its first mark. A ledger that has never been doubted has none, so the
test still failed.
