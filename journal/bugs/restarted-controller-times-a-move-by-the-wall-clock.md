# A migration's age followed a jump of the wall clock

**Found by.** The simulator, once its judge of deadlines was made stricter.

**How it showed.** After a controller restarted with its clock far ahead, `elapsed_s` was 1.1 billion.

**Cause.** A controller that inherits a migration has only the recorder's wall time to date it by.

**Fix.** Each host's report says how long ago it began its part, by its steady clock. If the wall clock contradicts that, the record is dated anew.
Where no daemon has run throughout, the wall clock is all there is. It is believed up to 30 days.

**The same mistake.** `migration list`, and a guest's latest move, went by the wall clock, so one that was set back put new moves first or last. A record's
time is now later than that of every record before it, and the time of day is kept beside it if that differs.

**Test.** `a_moves_age_does_not_follow_a_wall_clock_that_jumps_while_its_controller_restarts` and `moves_are_listed_in_their_order_though_the_wall_clock_goes_back`.
Random seeds no longer excuse an age.

**Cost.** A jump ahead of under about half a minute goes unnoticed, since a source may begin that long after the recording.
