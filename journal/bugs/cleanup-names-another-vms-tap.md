# A cleanup named another VM's tap

**Found by** the tester of VMs, a model.

**How it showed.** One VM left, and the next got its tap's name. The old `cleanup` then removed the new filter.

**Cause.** A tap's name is free before its cleanup has run.

**Fix.** [That of a deleted VM](deleted-vms-cleanup-unmaps-its-successors-volume.md).

**Test.** `a_taps_name_is_taken_only_after_its_last_cleanup_on_that_host`.

**Twin.** A supervisor that stays after it has discarded its VM gives up its taps too, so its cleanup now runs at once.

**Cost.** A VM's `prepare` waits for the cleanup of a tap that it takes over. Not timed.
