# A restart repeats epochs if every disk and the ledger go back

**Found by** the model that fixed [the same for empty disks](restart-repeats-a-generation.md).

**How it showed.** In the simulator, two restarts from the same old records began at the same epoch.

**Cause.** The first epoch followed from those records alone.

**Fix.** If every copy of the stops was read from a disk, a restart adds the controller's wall clock, in milliseconds modulo 2^30.

**Test.** `epochs_rise_although_every_disk_and_the_ledger_go_back`.

**Cost.** Such a restart uses up to a quarter more of a guest's epochs.

**Left.** No node can tell two such runs apart but by a clock, and each restart adds 2^32, which outruns that. So epochs fall if two restarts are forgotten
(`epochs_rise_although_every_disk_and_the_ledger_forget_two_restarts`, which is expected to fail), or if the clock goes back or wraps. The generation is used again.
A new id after every power cut of a site would avoid it, and cost every caller its handles.
