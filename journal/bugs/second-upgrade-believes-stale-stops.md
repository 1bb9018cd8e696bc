# A second upgrade believes the stops of the first

**Found by** the tester of upgrades, a model.

**How it showed.** A cluster went back to 0.4.0, where guests were stopped. Their host lost power in the next upgrade, and was upgraded
before the recovery. The guests ran.

**Cause.** The recovery asked which release the host runs now, and trusted copies from before the way back.

**Fix.** The record of the loss notes that its host copied no stops, and the guest comes back held.

**Test.** `stops_stay_in_doubt_if_a_host_of_0_4_is_upgraded_after_the_loss`.

**Cost.** None. A loss that a controller of an earlier release has recorded has no such note.
