# A source's share of a lowered uplink was given to each of its destinations

**Found by** the tester of the operator's tools, a model, in [the first fix](lowered-uplink-is-given-to-each-copy.md).

**How it showed.** Two hosts each sent four guests to four hosts when their uplink was lowered to 20 Mb/s. The rack went on at 160 Mb/s.

**Cause.** The rate was divided among sources, but a source paces each destination by itself.

**Fix.** It is divided among the pairs of source and destination.

**Test.** `the_copies_from_one_source_to_several_hosts_share_a_lowered_uplink`, in the simulator.
