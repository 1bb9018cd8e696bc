# A fast wall clock and an election abort a healthy move

**Found by** the tester of this round's fixes, a model, on real processes, in [the fix for a forgotten abort](unnoticed-rollback-forgets-an-abort.md).

**How it showed.** During a copy the controllers restart with wall clocks two minutes ahead, and etcd elects a leader. The move aborted after 19 s of 60, and said that it did not finish within its deadline. The guest ran on at its source.

**Cause.** A later term clears no move after its deadline, since an earlier one may have shown it as aborted. A controller that has restarted knows that deadline only by its wall clock, and no host had corrected the date by then.

**Fix.** A controller that inherits a move asks the source for its age, and dates it anew if it seems much older. The refusal names the election and the wall clock.

**What stays.** The move still aborts, with that reason, if the election comes before that check, if the overseer's own clock is right and another's is not, or if the clock is under about half a minute ahead and the deadline that near.
Dating it after the election was not built: an abort may have been shown by the wrong date and then lost, and a needless abort is better than an `aborted` that becomes `committed`.

**Weighed.** Never showing an abort by the wall clock, but only once a controller has itself watched a whole deadline pass. A later term could then clear the move.
But after each restart, a move with silent hosts would get its outcome up to a deadline late, also with good clocks. That breaks a promise to spare a retry.

**Test.** `an_election_after_a_restart_with_a_fast_clock_aborts_no_inherited_move` and `an_abort_that_a_fast_wall_clock_has_caused_names_that_clock`. `an_election_before_a_restart_with_a_fast_clock_aborts_no_inherited_move` is expected to fail.

**Cost.** One call for each inherited move that seems over half a minute old, and one write if the clock is ahead.
