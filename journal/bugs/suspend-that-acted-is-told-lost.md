# A suspend that has acted is told `lost`

**Found by** the checker of clients' records, in a run on etcd.

**How it showed.** A suspend got `unreachable`, its guest died, and its repeat got `lost`. `guest recover` then brought the guest back suspended.

**Cause.** `lost` came from the ledger alone. A failed pause is withdrawn, but a suspend or shutdown is not.

**Fix.** Before it says `lost` to one of those, a controller asks the hosts that keep the guest's stops. It says `too_old` if one knows the request, and
`unreachable` while one that is not retired does not answer.

A tester of clients' records, a model, then found two more ways. Only the last 32 such ids were known, so while the stop stands, the filters count too. And after `--afresh`, the repeat
by the old id got `not_found`, as did that of a pause. The controller now asks the same of the guest that has taken its place.

**Weighed.** Withdrawing the suspend. The first try may have been acknowledged, and a recovery would then undo a durable stop.

**Tests.** `a_suspend_that_a_recovery_may_bring_back_is_not_told_that_its_guest_is_lost`, `stops_know_the_request_of_a_suspension_however_many_have_followed_it` and
`the_repeat_of_a_stop_by_id_is_not_settled_while_a_fresh_guest_has_that_stop`.

**The tester's scripts** for those two ways are `suspend-that-acted-is-told-lost-after-32-others` and `repeat-by-id-is-not-found-while-the-fresh-guest-keeps-its-stop`.

**Cost.** Five calls. A suspend or shutdown of a lost guest gets `unreachable` for as long as its dead host is neither back nor retired.

**Again, around a move.** Once the simulator forbade this, seed 193 showed it, and so did 73001216, 73007726 and 73017635. The product was wrong.
The suspension had reached no keeper, and lay only in the copy that the move had saved. A host now says whether its saved copies are suspended or shut down, and the answer is
`too_old` if one is, or if a keeper's stops are in doubt. It is `unreachable` while a process is left, which may yet be saved.
Saying `too_old` for any saved copy was simpler, but hid a true `lost` from each first try. A keeper of 0.5.1 still has that effect.
`a_suspend_that_only_a_saved_copy_has_is_not_told_that_its_guest_is_lost` was seen to fail first. The campaign judges seed 193 again.
