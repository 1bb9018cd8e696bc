# A rolling restart of the controllers delayed a pledge

**Found by** the tester of this round's fixes, a model, on real processes. It came with the panel, which keeps a rollback from hiding a pledge.

**How it showed.** A move begins while one controller is down. That one returns, the other two restart in turn, and the destination's daemon dies after go. The outcome came after 32.1 s, with a deadline of 25 s.

**Cause.** The move had passed to the controller outside its panel, which waits until 7 s after the deadline. The panel should have stepped in, but its members counted the deadline from when they had loaded the record.

**Fix.** If a move has been called off and has passed to an outsider, a member of the panel steps in by the record's date, as an overseer would.

**Weighed.** Going by the date always. Any restarted controller with a fast wall clock could then meddle with a healthy move.

**Test.** `a_rolling_restart_of_the_controllers_delays_no_pledge`.

**Cost.** In that case a member with a fast wall clock takes one host's word early, as an overseer already could.
