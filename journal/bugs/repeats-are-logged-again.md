# A repeat that does nothing is logged as a new call

**Found by** the tester of a record with VMs, a model.

**How it showed.** Take a snapshot of one guest, and shut down and start a VM, each under a request id. Make 1,100 other events,
such as by starts of a running VM, and wait 12 s. Repeat the three requests. The VM runs on, but the log has a second
`snapshot_taken`, `guest_shutdown_requested` and `guest_start_requested`.

**Cause.** `store_once` in `control/state/src/events/mod.rs` knows an event only by its loose key, which goes once 1,024 events
are packed into a segment. Hosts and controllers report a repeat as they do a first try.

**Fix.** Before a reported event is stored, the recent segments that may have its guest and kind are searched for it. A shutdown's
or start's event has its epoch as `subject`, which tells a repeat from a later use of the same id.

**Test.** `a_repeat_is_not_logged_again_after_its_event_was_packed`.

**Cost.** That search for each reported event. Not timed.
