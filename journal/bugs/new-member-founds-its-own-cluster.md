# A new member founded a cluster of its own

Found by the tester of the operator's tools, a model. The power went just after the others had added a replacement.
Started first, it founded its own cluster, and logged "cluster ID mismatch" for ever.

**Cause.** `etcd-formed` was written only after the membership had changed. And a learner was never checked for being
stuck.

**Fix.** The file is written before the first change of the membership. A learner that has not applied the log after 5 s
is watched as a voter is, and begins again after 10 s without a write. That also mends a member which 0.3.0 left in this
state.

**Test.** `returns::a_new_member_notes_that_it_has_run_before_it_changes_the_membership` and
`returns::a_learner_that_has_founded_a_cluster_of_its_own_rejoins` in `engine/etcd`.

**Cost.** None.
