# An aborted move is never logged

**Found by** the tester of a record with VMs, a model.

**How it showed.** With failpoints, hold the move of a VM with a local qcow2 disk at `sealed`. Kill the source's QEMU, cut the
destination's power, and start that host again after 0.15 s. The move ends `aborted` and `lost`. The event log has neither
`migration_aborted` nor a `gap`.

**Cause.** By reading: `of_key` in `control/state/src/events/changes.rs` logs an abort only if the record was undecided before.
`is_undecided` in `core/handoff/src/decision.rs` turns false once both hosts have finished, even without a verdict, so a verdict
that comes later has no event.

**Fix.** An abort is logged by the write that gives the verdict, whatever the hosts had said before.

**Test.** `an_abort_is_logged_with_a_reason_although_both_hosts_finished_before_it`.

**Cost.** None known, beyond the event that was missing.
