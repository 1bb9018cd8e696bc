# A resume succeeded for a hold that a recovery had lost

**Found by** a tester of recoveries, a model.

**How it showed.** A job paused a guest on a move's destination, which then died. The guest was recovered from its source's copy, and ran. The job's resume by `pause_request_id` got 200.

**Cause.** The saved copy had never seen the pause, and a resume of an unknown pause succeeds, since that took no hold.

**Fix.** On a guest that has been recovered, that resume gets `too_old`, and still bars the pause. The closing of a snapshot travels as such a resume but asks about no hold, so it is answered as before.

**Weighed.** A time limit on the doubt would be wrong, as a hold may have none.

**Test.** `core/runstate/tests/recoveries.rs`.

**Cost.** For the rest of that guest's life, the withdrawal of a pause that never arrived gets `too_old`, which confirms it too.
