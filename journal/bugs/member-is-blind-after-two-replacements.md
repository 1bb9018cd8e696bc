# After two replacements, an etcd supervisor knew no other member

**Found by** the tester of etcd and tokens, a model.

**How it showed.** Two of three members were replaced in turn. When the third's store was then damaged, its supervisor started etcd on it again and again.

**Cause.** It asked only the addresses that it had read at its start, and those that they listed just then.

**Fix.** It also asks the addresses that the others listed last.

**Test.** `supervisor::a_member_mends_its_disk_after_both_others_were_replaced` in `engine/etcd`.

**Cost.** None.
