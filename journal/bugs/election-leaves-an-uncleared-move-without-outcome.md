# Partly open: an election leaves an uncleared move without an outcome

**Found by** the tester of this round's fixes, a model, in [the fix for a false abort](lagging-controller-aborts-a-committed-move.md). Release 0.3.0 aborts on time.

**How it showed.** etcd changes its leader during a copy, and both hosts are cut off later. The outcome waited past the deadline for one of them.

**Cause.** A later term may have lost the clearance, and nothing carried a record into it.

**Fix.** A controller that meets a new term asks the source of each uncleared move whether it has asked for clearance. If not, no earlier term can get that request, and the record notes the new term.
A record that is called off uncleared notes that, so later elections do not matter to it.

**Failed.** Giving the record that term outright. The model showed that it then takes a second arbiter after a lost one, so the source's word counts for the clearance alone.

**Still open.** Both hosts fall silent so near the election that the source cannot be asked after it, and the move has not been called off before it. Only the controller that may have cleared the move could then tell.
[A panel](election-at-the-deadline-bars-the-pledge.md) could vouch for that too, but a controller outside it could then clear no move. Each restart of a controller would hold up moves, so that was not built.

**Test.** `an_uncleared_move_aborts_in_time_though_both_hosts_fall_silent_after_an_election`, `a_move_that_was_called_off_uncleared_aborts_in_time_after_an_election` and
`a_record_that_has_lost_its_clearance_is_not_carried_into_the_new_term`. The model has the new step. `an_uncleared_move_whose_hosts_fall_silent_in_an_election_aborts_in_time` is expected to fail.

**Cost.** A new call between nodes, which a source of 0.3.0 lacks. An election costs one call and one write for each uncleared move.

Hosts of 0.3.0 are no longer supported, so that case and its test are gone.
