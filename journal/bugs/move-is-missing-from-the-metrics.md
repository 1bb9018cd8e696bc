# A committed move is missing from the metrics

**Found by** the tester of a record with VMs, a model.

**How it shows.** With failpoints, on etcd with three controllers, drop all packets from etcd's members to the controllers for 12
s, from a move's step `committed` on. The move reads `committed` afterwards, and `stillpoint_migrations_total` stays 0 on all
three.

**Cause.** By reading: `control/controller/src/dispatch.rs` counts a move only on the controller that `has_just_written` its
outcome. If the answer to that write is lost, no controller knows that it wrote it.

Open.
