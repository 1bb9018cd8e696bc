# A job lost its hold when its guest came back by itself

**Found by** the tester of the core's fixes, a model. It came with the [unasked recovery](pledge-loses-a-guest-whose-destination-crashed.md).

**How it showed.** A renewal or a resume met the moment between the save and the recovery, and got the final refusal `lost`. The guest came back
with its hold, which then lapsed under the job, or lasted for ever.

**Cause.** The controller answered from the guest's record alone.

**Fix.** While that recovery is due, calls get a retryable `unreachable`. That ends after 10 s and the time to copy and read the file, so that a guest
which cannot come back is still shown as lost.

**Test.** `callers_are_not_told_that_a_returning_guest_is_lost`.
