# A move had no outcome for good

**How it showed.** If both hosts lost their marks after the clearance, the move closed with `outcome: null`. A program that polled for the outcome waited for ever,
and `state=in_flight` was the only filter that named it. The checker excused that.

**Cause.** An earlier fix had replaced [a false `aborted`](forgotten-move-reads-aborted.md) with nothing.

| Weighed | |
| --- | --- |
| A third verdict in the record | A controller of 0.5.1 cannot read it, and a record that cannot be read stops a controller. It would also bar a proof that comes later. |
| **Derive it: a record that is closed without a verdict reads `unknown`** | Chosen. The stored record and the rules are the same, and old records get it too. |

**Fix.** The API, the metrics and the log (`migration_unknown`) have the outcome `unknown`. The checker demands an outcome of every move that is closed, or whose faults have all ended.
It allows `unknown` only after the faults that used to excuse none.

**Cost.** A controller of 0.5.1 still shows null, and a CLI of 0.5.1 cannot read such a move. A host that was thought gone can still bring proof, which replaces `unknown`.

**Test.** `a_move_that_lost_both_copies_ends_unknown_if_the_ledger_may_have_witnessed_a_run` and `no_fault_that_has_ended_excuses_a_missing_outcome`. The model checks that a settled move has an outcome.
