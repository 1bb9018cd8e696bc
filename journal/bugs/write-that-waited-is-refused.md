# A move's last write was refused because it had waited

**Found by** the simulator, when an unrelated fix shifted seed 5 of `a_move_costs_little_more_while_views_lag`.

**How it showed.** With views 600 ms behind, each move had 1.5 refused transactions, against a budget of 0.5.

**Cause.** A controller builds a move's end on its own clearance, which its view may lack, but only once, since a ledger that went
back may have lost that. An edit that waited for a claim, and was never sent, used up that one try. It was then built on the view,
and refused. The answer took two lags, so the source turned to another controller, whose clearances the starter of each later
move could not know.

**Fix.** Only a refusal by the ledger uses up the try.

**Test.** That seed, unchanged.

**Wrong guess.** Audits were thought to record disputes that collide with commits. The trace has no dispute.

**Left.** While views lag, a move that one controller starts and another clears still costs refused writes. No answer is wrong.

**Cost.** None known. No field or refusal is new.
