# A safe host stayed safe after it got a member of etcd

**Found by** the tester of reports, on 0.3.0.

**How it showed.** A drained machine took a dead member's place. It and another member's host were then safe together.

**Cause.** A host without members was never judged again, and others counted only the members that were noted when it was called
safe.

**Fix.** Each judgement matches the present members against every host that was called safe. A safe host's keeper also compares
them at each of its looks, and has the host judged again if they differ.

**Test.** `a_host_that_was_called_safe_counts_with_the_member_that_it_has_got_since` and
`a_safe_host_that_gets_a_member_is_judged_again`, in the controller.

**Cost.** While it keeps a safe host, a controller lists etcd's members up to every 2 s.
