# A repeat under the same try id lost its hold

**Found** by the tester of the record, a model. A pause with a `try_id` got `unreachable`, and the same body through
another controller got "paused". When the first controller was back, its withdrawal ended that hold.

**Cause.** The delivery's id was a hash of the try id, so the two trips were one delivery.

**Fix.** A caller's try id now names a group. Each daemon draws the lower half of its trip's id, and withdraws only that.
The caller's withdrawal names the group, ends all its trips, and bars later ones. For a guest of 0.3.0 the driver
withdraws the listed trips one by one. A controller refuses a group's withdrawal for a host of 0.3.0, and says what to send instead.

The Rust client sends each try id once, and marks it as automatic. It keeps the exact id, which every release can withdraw.

**Test.** `a_try_that_is_sent_twice_keeps_its_hold_until_its_caller_withdraws_it` in the simulator, and
`a_group_is_withdrawn_whole_and_a_trip_alone_however_many_there_are` in `core/runstate`.

**Cost.** One more receipt for each try after a hold's fifteenth. No format changed.

**Rejected.** Refusing the second trip leaves a hold behind if the first was granted and its answer lost. A new field
for the trip is dropped by 0.3.0, which would then end the hold as before.
