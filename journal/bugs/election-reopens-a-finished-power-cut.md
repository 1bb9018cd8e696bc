# An election reopened a finished cut

**Found by** the tester of clients' records, a model, on 0.5.0.

**How it showed.** Soon after a fence, an election logged a second `power_cut_began`, and the healthy host took no guests for a while.

**Cause.** Other controllers heard that a cut began, but not that it had ended.

**Fix.** The end is announced too, with a number, so that late news does not end the next cut. A controller also takes back a cut that is wrongly restated in its name. Only a new cut is logged.

**Test.** `an_election_does_not_reopen_a_cut_that_has_ended`, in the simulator.

**Cost.** One more announcement for each cut, and a new field in the fence's record, `cuts_begun`.
