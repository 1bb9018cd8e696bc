# `hold_lapsed` hides an end that is not durable

**Found by** the second tester of clients' records, a model. It was never released.

**How it showed.** A resume ended a broken hold on a host that was cut off. The next restart brought that hold back for good.

**Cause.** The host tried to copy the end, but a refusal has no `durable` in which to say that it had failed.

**Fix.** That resume gets `unreachable` until the end is copied.

**Test.** `the_end_of_a_broken_hold_is_not_final_until_it_has_been_copied`.

**Cost.** While too few neighbours answer, the holder of a lapsed hold on a guest that restarts is told to go on trying.
