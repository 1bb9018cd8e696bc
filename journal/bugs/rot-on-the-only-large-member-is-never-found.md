# Rot on the only etcd member with a large file was never found

**Found by.** The tester of etcd and the operator's tools, a model.

**How it showed.** Two members had been defragmented, and the third had a file of 28 MiB. A guest's name rotted on the third. Once
that led, a restarted controller answered `not_found` for the living guest.

**Cause.** Stores are hashed whole only if all are small, but a member compared pages only if one of the others was large.

**Fix.** It counts its own size too.

**Test.** `remnants::a_value_that_rots_on_the_only_member_with_a_large_file_is_found` in `engine/etcd`.

**Cost.** One more status call to its own etcd at each check.
