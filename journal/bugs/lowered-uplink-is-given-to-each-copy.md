# A lowered uplink was given whole to each copy under way

**Found by** the tester of the latest fixes, a model.

**How it showed.** Six hosts of a rack were draining when its uplink was lowered to 20 Mb/s. The rack sent 120 Mb/s until those copies ended.

**Cause.** Each source was told the whole rate. Only admission shares an uplink, and those copies had been admitted already.

**Fix.** The sources that cross it each way share twice its rate, which is the most that a drain admits.

**Test.** `the_copies_under_way_share_a_lowered_uplink`, in the simulator.

**Cost.** A copy keeps its share after the others have ended, and may miss its deadline.
