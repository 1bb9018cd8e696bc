# A deleted guest's rules passed for lost writes

**Found by** the tester who checks the record of requests, a model, with `deleted-guests-rules-pass-for-lost-writes`.

**How it showed.** A guest was changed and deleted while one controller could not reach etcd. A `gap` then said that the ledger had lost writes, and for 12 hours changes by a reused name got `too_old`.

**Cause.** That controller asked a host for rules that were newer than its view's. By the time that it wrote them, the view showed the deletion, which had removed the rules. So they still looked like news.

**Fix.** The write itself leaves out the rules of a deleted guest.

**Test.** The controller's `rules_that_were_asked_for_before_their_guests_deletion_are_not_taken_back`, which was written with the fix, and not seen to fail first.

**Cost.** None.
