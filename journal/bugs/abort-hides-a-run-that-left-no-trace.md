# An abort hid a run that left no trace

**Found by** the simulator, on release 0.3.0.

**How it showed.** The source's process died sealed. The destination heard that, ran the guest, was heard by nobody, and lost power.
The move read `aborted` and `lost`.

**Cause.** A source that never heard ready and a destination without a trace look like a copy that never ran.

**Fix.** A destination that revives a guest which was not given runs it only before a witness: the source's daemon has answered its `revived`, or
a controller has recorded it. The source stores that in its mark's label, and reports it. A move with such a word commits. The destination
also notes the run on its disk, and answers `ran` after a reboot.

**Tried.** That note alone, which is lost with a host that is retired or reinstalled. And giving these moves no outcome, which is never false. But it takes the outcome for good from
the likelier case, in which the destination died first, and `a_move_whose_source_died_sealed_aborts_though_its_destination_has_no_trace` failed.

**A ledger that was the only witness** can lose that write, and cannot tell this from a plain restart. So such a move aborts only if the ledger has had no restart or election since it began, and otherwise has no outcome.
`no_abort_hides_a_run_that_only_the_ledger_witnessed_and_has_lost` shows that. The likelier case keeps its abort, unless the ledger restarts as a third fault. [A source that forgets gives no abort](forgotten-move-reads-aborted.md).

**What stays.** A source whose save was overtaken, and which then loses power, makes a move read `committed` and `saved`. Nobody is left who knows better.

**Test.** `no_abort_hides_a_run_on_a_destination_that_is_heard_by_nobody_and_then_retired`, and the one after it. The model excuses no such abort.

**Cost.** One round trip in that blackout. A destination that nobody hears keeps such a guest stopped until somebody does.
