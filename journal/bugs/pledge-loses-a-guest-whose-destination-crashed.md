# A pledge stopped a guest that could have run on

**Found by** the tester of this round's fixes, a model.

**How it showed.** The destination's daemon and its unstarted copy were killed as the source said go. The daemon came
back after the deadline and said `dropped`. The source was whole, yet the guest was saved and `lost`, and needed
`guest recover`. The same held with the hosts swapped. Release 0.3.0 runs the guest on, under an outcome that names the wrong host.

**Cause.** The host that answers at the deadline [pledges](../pledges.md) that its copy will not run, even if the other proves never to have run.

**Fix.** The pledge still binds, so the outcome stays true. A pledger's `saved` now says that it pledged, and when the other
host's word proves that nothing ran there, a controller recovers the guest unasked. It excuses silent hosts while nobody has
claimed the file. A VM with a writable disk [needed more](vm-with-a-disk-misses-its-deadline.md).

**Weighed.** Resuming in place brings back the outcome that names the wrong side. Dropping pledges misses the deadline on one fault.

**Test.** `a_guest_runs_on_if_its_unstarted_copy_dies_with_a_daemon_that_returns_late` and two beside it. The model checks that such a copy
lacks nothing, and that every pledger's save with such proof is recovered. It found one more case: both hosts save, as the other copy refuses to run.

**Cost.** The guest is `lost` for a save and a restore, its epoch jumps, and a drain lists the loss. If the ledger is lost just then, or the
pledger loses power before it has reported, the guest needs `guest recover`.
