# The deletion of a lost guest succeeded though no host had stored it

**Found by** the tester of membership and trust, a model.

**How it showed.** With two controllers and no host up, `guest delete` of a lost guest exited with 0. After an old etcd disk the
guest was back.

**Cause.** The first controller recorded the deletion, and answered `unreachable`. The second answered `not_found`, which the client
takes for success after a try that may have acted.

**Fix.** A repeat [waits for a host too](recoveries-and-deletions-are-acknowledged-early.md).

**Test.** `afresh::the_repeat_of_a_lost_guests_deletion_waits_for_a_host_to_store_it`.
