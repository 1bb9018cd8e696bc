# A rack's uplink limited nothing that one copy sent

**Found by.** The tester of patch nights, a model.

**How it showed.** A drain sent 680 Mb/s out of a rack that was set to 40.

**Cause.** A copy was paced by its two hosts' links alone. The uplink only decided when copies began.

**Fix.** Its plan has the lowest rate of its whole path, which the planner already used.

**Test.** `cluster::links::a_copy_keeps_to_the_uplink_that_it_crosses`.
