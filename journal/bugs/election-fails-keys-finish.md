# An election in etcd failed `keys finish`

**Who found it.** `a_member_that_is_down_is_named_and_nothing_changes_unless_etcd_is_left_out`, once, on a busy machine.

**How it showed.** Just after a member had come back, `keys finish` was refused with "etcdserver: leader changed".

**Cause.** Every step of the rotation asks etcd again until its time is up, except the first, which counts the members.

**Fix.** The count is repeated for as long as the roll call.

**Test.** Only that one, which meets the election by chance.
