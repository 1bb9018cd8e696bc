# A repeat that does nothing is logged as a new call

**Found by** the tester of a record with VMs, a model.

**How it shows.** Take a snapshot of one guest, and shut down and start a VM, each under a request id. Make 1,100 other events,
such as by starts of a running VM, and wait 12 s. Repeat the three requests. The VM runs on, but the log has a second
`snapshot_taken`, `guest_shutdown_requested` and `guest_start_requested`.

**Cause.** `store_once` in `control/state/src/events/mod.rs` knows an event only by its loose key, which goes once 1,024 events
are packed into a segment. Hosts and controllers report a repeat as they do a first try.

Open.
