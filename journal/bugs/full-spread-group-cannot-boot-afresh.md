# A member of a full spread group could not be booted afresh

**Found by** the tester who checks the record of requests, a model.

**How it showed.** In a group of 256, `--afresh` was refused as `invalid`.

**Cause.** The lost guest was counted beside its successor.

**Fix.** The successor joins in its place.

**Test.** `a_member_of_a_full_spread_group_is_booted_afresh` in the simulator.

**Cost.** None.
