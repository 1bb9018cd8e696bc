# No guest moved past a round trip of 0.5 s

**Found by** the tester of the core, a model. At 520 ms every move aborted, even of a suspended guest.

**Cause.** A ready destination waited a fixed 500 ms for go, which needs a round trip.

**Fix.** The destination times a greeting of its source during the copy, and waits that much longer, up to 1 s more. It needs
nothing new of the source.

**Test.** `a_destination_waits_for_go_for_a_round_trip_longer`.

**Cost.** A page stream still takes 1 s of silence for a lost link, so the round trip must be under that.
