# An etcd member said that it had been replaced, by its predecessor's predecessor

**Found by** the tester of the operator's tools, a model.

**How it showed.** A seat passed on twice, and the other members were restored from before both. The newest member refused to start.

**Cause.** It knew only [the member that it had replaced](new-member-refuses-if-its-predecessor-had-rejoined.md).

**Fix.** Each replacement is also noted in etcd, and a new member copies all those notes to its disk.

**Test.** `remnants::a_new_member_rejoins_others_that_are_restored_from_before_two_replacements` in `engine/etcd`.

**Cost.** One key for each replacement, which is never deleted. A replacement under 0.3.0 left none.
