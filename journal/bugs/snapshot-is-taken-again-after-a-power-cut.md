# A repeated snapshot is taken again after a power cut

**Found by** the model that made successors inherit their requests.

**How it showed.** A host lost power within 1.5 s of a snapshot. Its guest restarted, and the repeat took a second one.

**Cause.** A snapshot's id went to the neighbours only with the next batch.

**Fix.** It is copied while the file is written, and before that gets its name.

**Test.** `a_snapshot_just_before_a_power_cut_is_not_taken_again`.

**Cost.** Three syncs, after the guest runs again. A snapshot waits up to 0.5 s for silent neighbours, and then succeeds all the same, since backups must not depend on other hosts.
