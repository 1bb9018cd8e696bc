# A replaced member still counted as on its old host

**Found by** the tester of the operator's tools, a model.

**How it showed.** A host that carried an etcd member was drained and switched off, and the member was replaced on another machine. All three served, but no other member's host became safe.

**Cause.** A safe host's mark keeps the names of its members, and only that host's answer renews them. The successor has the same name.

**Fix.** The name counts no more once the member is surely elsewhere: on another host, or at IP addresses that the old host did not have.

**Test.** `a_member_that_was_replaced_on_another_machine_is_no_longer_on_its_silent_host`.

**Limit.** A successor with a DNS name, on a machine that is no host, counts until the old host is back, uncordoned or retired. Another controller might resolve that name to the old host, and a wait is the safe side.
