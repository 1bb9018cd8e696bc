# An abort overtook the witness of a run

**Found by** a model that checked the handoff's model, and then by that model itself. The cases were staged in the simulator.

**How it showed.** The source's process dies sealed, and its last word is recorded. The move reads `aborted` although the guest runs on the destination, in three ways:

- The source witnesses the revival, and its report is held up. The destination runs the guest and loses its marks, and the ledger closes the move.
- The destination is cut off and retired, and the move is closed. It returns, and revives the guest before the source or a controller that refuses it.
- The source had said go, and died while it took the guest back. The order to run lay unread until the revival, and so had no witness.

**Cause.** The ledger asks no finished host again. The model hid the first case, since it wrote a revival straight into the ledger.

**Fix.** Before such an abort, a controller asks the source once more, and tells it that the destination has no trace. The source witnesses nothing from then on.
A destination that is refused by it, or by a controller as retired, saves its copy. A source that dies after go counts as a witness, even if it was recalled.

**Test.** `no_abort_hides_a_run_whose_witness_has_yet_to_report_it`, `a_destination_that_was_retired_alive_does_not_run_the_guest_after_an_abort` and
`a_source_that_died_taking_back_what_it_had_given_proves_no_abort`.
In the model the source now keeps what it has witnessed, and the ledger hears of it in a step of its own.

**Cost.** That outcome waits for a source that has fallen silent since its last word. A source of 0.3.0 still witnesses after the abort.
