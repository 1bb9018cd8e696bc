# A replaced VM came back beside its successor, and their name was refused

**Symptom.** Seed 299 of the simulator's local disks left a deleted VM's files for good. It began to fail when a stream's welcome grew by a few bytes, which only moved its timing.

**Cause.** The VM was lost, booted afresh, and lost again. Then the ledger lost its disk, 8 ms after it had recorded the first guest's tombstone and before any host had a copy.
One host gave the first guest back, and the other the second, and neither record named the other. So each command by name was refused with "use an id".

**Options.** The simulated operator could delete by id, but a real one could then just as well recover the wrong guest. Deleting the earlier record would act on an inference
that nothing can undo.

**Fix.** The disks' own note lists the guests that were booted on them, in order. A name now passes over a lost guest whose disks a namesake has since been booted on,
as it does over one with a recorded successor. Notes that contradict each other decide nothing.

**Cost.** The earlier guest is still listed as lost until it is deleted. A VM without local disks has no such note, and still needs an id in this case.

**Test.** `no_seed_loses_a_write_to_a_local_disk_or_leaves_a_file`, which failed without the fix.
