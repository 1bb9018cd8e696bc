# A clock that was once ahead hid a drain's loss

**Found by** the tester of stress, on 0.3.0.

**How it showed.** A controller's clock was a day ahead for one cordon. For a day, drains missed a guest that was lost on its
way, dry runs fitted no window, and cordons dated from tomorrow.

**Cause.** A stamp is the clock or one more than the last stamp, so all later ones stayed in the future. They were compared with
wall times, and shown as such.

**Fix.** Stamps only order things. A drain records when it was ordered and ended on the wall clock, and a cordon's `since` is a
wall time. Whether a move concerns a drain is noted on the guest when it lands, with no clock. The 6 s that a host has to store
its cordon run on the monotonic clock.

**Test.** `a_clock_that_was_once_ahead_leaves_later_windows_and_times_alone` on real processes, and
`a_guest_that_was_on_its_way_is_named_however_far_the_stamps_are_from_the_clock` in the controller.

**Cost.** Two new fields in a drain's record. Drains and cordons of 0.3.0 still show their stamps.
