# A new member said that its predecessor had replaced it

Found by the tester of the operator's tools, a model. After the other two came back from copies older than a
replacement, the new member exited at every start with "this member has been replaced".

**Cause.** Any member that had served took a namesake at another address for its successor.

**Fix.** A member whose noted term or point the others have never reached replaces the namesake, if that does not run and
[is the one whose seat it took](replaced-member-evicts-its-successor.md). One that has lost its disk has no note, and still refuses.

**Test.** `returns::a_new_member_rejoins_others_that_were_restored_from_before_it_came` in `engine/etcd`.

**Cost.** None.
