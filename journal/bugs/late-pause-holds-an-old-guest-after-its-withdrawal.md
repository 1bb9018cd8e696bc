# A late pause held a guest of 0.3.0 after its try was withdrawn

**Found** by a tester of the core, a model, in [the fix that made a try a group](repeat-with-its-try-id-loses-the-hold.md).

**How it showed.** A try was withdrawn, and that was confirmed. Its pause then arrived, and took a hold for ever.

**Cause.** Each trip has its own id, and only a new process looks for the withdrawal of the trip's group.

**Fix.** After an old process has granted a pause with a try id, the driver asks whether the group is withdrawn, by a pause
that is refused either way. If so it withdraws the trip, and answers `too_late`. A withdrawal now bars the group before it
looks for trips, so one of the two always sees the other.

**Test.** `an_old_process_keeps_no_hold_for_a_trip_whose_group_was_withdrawn` in `machines/supervisor`, which came with the fix.

**Cost.** Two more calls and one receipt for such a pause, until the guest moves. A late pause stops it for those calls.
