# The history checker fails five sound runs with fencing

**Found by** the simulator, with `replay SEED --fenced`. The judges of processes passed all five, and the traces show that the product was right.

| Seeds | The checker said | What had happened |
| --- | --- | --- |
| 73000329, 73000360, 73001123 | "started again, though no machine died" | The guest had moved without stepping, no client saw it on its new host, and that host lost power. The ledger then forgot the move, or nobody had looked at it. |
| 73000996, 81000450 | "a hold that was refused, ended or never sent" | The guest was created paused, and died before the answer, which said `lost` and showed no hold. It came back with its creator's hold. |

**Fix.** The simulator records where each copy gets the right to run, and the checker demands a death on that host. A death on the host before it no longer counts, which is stricter.
A paused create that is answered with `lost` counts as a pause of unknown outcome, as [a suspended one](judge-misses-a-creates-suspension.md) already did.

**Tests.** `a_restart_needs_a_death_on_the_host_where_the_guest_last_arrived_unseen`, among the doctored histories. The five seeds failed just before the change, and passed with it.

**Cost.** None to the product. A history can have one more kind of event.
