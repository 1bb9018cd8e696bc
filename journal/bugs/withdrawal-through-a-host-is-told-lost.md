# A withdrawal through a host is told `lost`

**Found by** the load and checker of the tester of clients' records, a model.

**How it showed.** A resume with a `try_id` went to the host on which its guest had died. It got `lost`, although the guest was to be started again.

**Cause.** The controller turned `lost` into `unreachable` only for its own clients. A host passes withdrawals on by another call.

**Fix.** `Controller::deliver` does that, and every command passes through it. A pause that meets its guest's death is now withdrawn too.

**Test.** `a_withdrawal_at_the_host_of_a_restarting_guest_is_not_told_to_give_up`.

**Cost.** Such a withdrawal is told to try again, where it was told `lost`.
