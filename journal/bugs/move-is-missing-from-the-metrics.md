# A committed move is missing from the metrics

**Found by** the tester of a record with VMs, a model.

**How it showed.** With failpoints, on etcd with three controllers, drop all packets from etcd's members to the controllers for 12
s, from a move's step `committed` on. The move reads `committed` afterwards, and `stillpoint_migrations_total` stays 0 on all
three.

**Cause.** By reading: `control/controller/src/dispatch.rs` counts a move only on the controller that `has_just_written` its
outcome. If the answer to that write is lost, no controller knows that it wrote it.

**Fix.** A controller knows its own writes by their values, but forgot them when its watch broke and it read the ledger afresh. It
now looks for them in what it reads. It also forgot a write that it had built on another before the view showed that one.

**Test.** `a_migration_is_counted_although_the_ledgers_answers_were_lost` and
`a_write_that_was_sent_before_the_view_showed_the_last_is_known_too`.

**Left.** The move is not counted if another controller rewrites its record before the first has read it.

**Cost.** A controller looks for its own writes when it reads the ledger afresh. Not timed.
