# A replaced etcd member evicted its successor

Found by the tester of patch nights and monitoring, a model. A member was replaced, and an empty ledger was begun later. The old
member, started again, waited instead of refusing. When its successor rebooted, it took the seat, and the successor refused to start.

**Cause.** [An earlier fix](new-member-says-it-was-replaced.md) let any member that is ahead of the others take a namesake for its
predecessor. A replaced member is ahead of a ledger that was begun anew, too.

**Fix.** A member notes the id of the one that it replaces, before it removes it. Once it has served, it takes a seat only from that id, and
only if it is ahead. It forgets the id when it finds itself replaced. The refusal now says how to overrule it.

**Test.** `returns::a_member_that_was_replaced_stays_out_of_an_empty_ledger` in `engine/etcd`.

**Cost.** A new file, `replaced`, in a member's data folder. A member that came under 0.3.0 has none, and refuses as it did then.

**The rest.** A member still mistook its successor if that had [the address of its predecessor](new-member-refuses-if-its-predecessor-had-rejoined.md),
since ids follow from addresses, and an empty ledger looked like a restored one. A founder now writes a random key, `stillpoint-doubt/birth`, which each member notes.
No member takes a seat in a store with another birth. That costs one key and one file, and does not cover an empty ledger that an earlier release began.
The test is `a_replaced_member_stays_out_of_an_empty_ledger_that_has_its_predecessors_address`.
