# A stopped VM's move reported a blackout

**Found by** the tester who checked the record of requests, a model.

**How it showed.** The move and its event had a `blackout_ms` past `max_blackout`, with `overran` false, although nothing ran.

**Cause.** The limit is lifted for a VM that is off, and its final pause was still timed.

**Fix.** Such a pause counts as zero. A start may come during it, so the source asks once more after the seal, or when the pause ends there. Unless the VM is still
stopped, all of the pause counts, against `max_blackout`.

**Tests.** `a_stopped_vms_move_reports_no_blackout` and `a_vm_that_is_started_in_its_final_pause_has_a_blackout`.

**Cost.** One more question to the supervisor of a stopped VM. A source of 0.5.0 reports as before.
