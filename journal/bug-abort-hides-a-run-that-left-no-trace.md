# An abort can hide a run that left no trace (partly open)

**Found by** the simulator, on release 0.3.0.

**How it showed.** The source's process died sealed. The destination heard that, ran the guest, was heard by nobody, and lost power.
The move read `aborted` and `lost`.

**Cause.** A source that never heard ready and a destination without a trace look like a copy that never ran.

**Fix.** A destination notes such a run on its disk, and answers `ran` after a reboot.

**Tried.** Giving these moves no outcome. That is never false, and the model passed without its excuse. But it takes the outcome for good from
the likelier case, in which the destination died first, and `a_move_whose_source_died_sealed_aborts_though_its_destination_has_no_trace` failed.

**Still open.** The abort stands if the note is lost too: the destination is retired, reinstalled or runs 0.3.0, or loses power within about 0.1 s.
Likewise a source whose save was overtaken, and which then loses power, makes a move read `committed` and `saved`.

**Test.** `a_guest_that_was_revived_unheard_has_committed_though_its_host_then_loses_power`. The rest has a marked test in `core/handoff/tests/outcomes.rs`.
