# A clock that was set back hid a rollout's loss

**Found by** the tester of the record, on 0.3.0.

**How it showed.** A move was cancelled, the clock went back 30 s, and a rollout moved the guest, which then died. The rollout
exited with 0.

**Cause.** Only a guest's last attempt counted, and attempts of one generation were ordered by the wall clock.

**Fix.** That of [the aborted move](loss-hidden-by-an-aborted-move.md): the guest's record names its drains, and all its
attempts count, in any order.

**Test.** `a_guest_that_the_drain_has_placed_is_named_although_an_earlier_move_has_a_later_time`, in the controller.

**Cost.** None more. The list of migrations is still ordered by the wall clock.
