# A committed move is missing from the metrics

**Found by** the tester of a record with VMs, a model.

**How it showed.** With failpoints, on etcd with three controllers, drop all packets from etcd's members to the controllers for 12
s, from a move's step `committed` on. The move reads `committed` afterwards, and `stillpoint_migrations_total` stays 0 on all
three.

**Cause.** By reading: `control/controller/src/dispatch.rs` counts a move only on the controller that `has_just_written` its
outcome. If the answer to that write is lost, no controller knows that it wrote it.

**First fix.** A controller looked for its own writes, by their values, when it read the ledger afresh. That missed a record which another controller had rewritten meanwhile.

**A twin.** A move was counted when both hosts had said their last word. If its outcome came only with its closing, it was counted as nothing.

**Fix.** The record names the controller that wrote its outcome. That one counts it when the outcome appears, in its watch or in a fresh reading. The list of sent values is gone.

**Test.** `a_migration_is_counted_although_the_ledgers_answers_were_lost`, and those of `scripts::handoffs::counts`.

**Cost.** About 30 bytes in each finished move's record. A controller of 0.5.1 that rewrites the record drops the name.
