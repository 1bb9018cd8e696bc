# A short deadline left no time for a pledge

**Found by** the simulator, under its stricter judge of deadlines.

**How it showed.** A host's daemon died in a move with a deadline under 0.2 s, and the outcome was 4 to 13 ms late.

**Cause.** A tenth of the deadline was kept for the outcome, and at least 10 ms. A pledge takes three writes to the ledger and two round trips, and the wait for the hosts' answers was shorter than one.

**Fix.** At least 0.1 s is kept.

**Test.** `a_short_deadline_leaves_time_for_a_pledge` in the simulator.

**Cost.** A move with a deadline under 1 s has up to 90 ms less to copy in. One of 0.1 s or less always aborts, and says why.
