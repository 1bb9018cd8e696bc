# A hung process can hold up a move's outcome

**Found by** a model that reviewed the changed tests, by reading. Each case takes two faults. The outcome is late, and never false.

- The source dies sealed, and the destination's process hangs at `open`.
- The source's process hangs at `recalled`, and the destination is silent.

**Cause.** Nobody is asked for a [pledge](../pledges.md) in either.

**Verdict.** The wait stays, for the reasons in [late outcomes](../limit-late-outcomes.md). In both cases either outcome can still come true, and
which does is up to the hung process. It ends when that process wakes or dies.

**Test.** `the_outcome_waits_for_a_hung_destination_whose_source_died_sealed` and `the_outcome_waits_for_a_hung_source_that_takes_its_guest_back`
assert the wait, and reach both outcomes from it.
