# A pause that was tried 16 times could not be withdrawn

**Found** by the tester of the core, a model. Sixteen tries of one pause all got `unreachable`, and the guest stayed
paused.

**Cause.** A hold listed 16 deliveries at most. With a full list a withdrawal did nothing, and was confirmed all the
same.

**Fix.** From the sixteenth on, each delivery is noted among the receipts, and the hold only counts those that stand. So
its size in the final pause is fixed. The list stays full, so that a host of 0.3.0, which drops the count, never ends a
hold that somebody was told of. Refusing the seventeenth try would have failed a job that is merely run again often.

**Test.** `a_hold_lasts_until_the_last_of_any_number_of_deliveries_is_withdrawn` in `core/runstate/tests/repeats.rs`.

**Cost.** A guest that an earlier release started gets this once it has moved, for later holds.
