# A lost ledger refills a rack's budget of cuts

**Found by** the tester of the operator's tools, a model.

**How it shows.** Take six hosts with switches, `allow = "power-off"`, `rack_budget = 1` and `cut_after = "1s"`. Start two daemons with `--label rack=r1`, and give each a
guest. Cut the first off until it is fenced. Restart the controller with an empty data folder, wait 35 s, and cut the second off. It loses its power 52 s after the first.
If the controller keeps its ledger, the host is spared, since the budget is spent.

**Cause.** A `Cut` does not note its rack. `Budget::spend` in `control/state/src/fencing/budget.rs` looks up the cut host's present label, which an empty ledger lacks
while that host is off.
The list of cuts was itself only in the ledger, too.

**Fix.** A cut notes its rack, and is also written into its host's intent, which other hosts carry. Those count while the wall clock puts them within the hour.

**Test.** `a_lost_ledger_does_not_refill_the_budget`, in the simulator.

**Cost.** One more write of the host's intent for each cut. The intent has a new field, `cuts`, and a cut has `rack`.
