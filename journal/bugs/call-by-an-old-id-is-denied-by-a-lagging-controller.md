# A controller that lagged told a resume that its guest was deleted

**Found by** the tester who checks the record of requests, a model, with `resume-by-old-id-is-not-found-through-a-lagging-controller`.

**How it showed.** A paused guest died and was booted afresh, while one controller could not reach etcd. The holder's resume by the old id got `not_found` there, which settles it. The fresh guest stayed paused.

**Cause.** The heir was looked up before the call. The view caught up during it, and then showed the old guest as deleted.

**Fix.** Every delivery that ends in `not_found` looks for an heir again, and gets `unreachable` if there is one. Its repeat finds the heir. That covers stored withdrawals and the repeat of a suspend too.

**Test.** `a_controller_that_catches_up_during_a_call_by_the_old_id_does_not_deny_the_heirs_stop`, which was seen to fail first.

**Cost.** One more try for such a call.
