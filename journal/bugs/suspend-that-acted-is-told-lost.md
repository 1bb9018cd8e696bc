# A suspend that has acted is told `lost`

**Found by** the checker of clients' records, in a run on etcd.

**How it showed.** A suspend got `unreachable`, its guest died, and its repeat got `lost`. `guest recover` then brought the guest back suspended.

**Cause.** `lost` came from the ledger alone. A failed pause is withdrawn, but a suspend or shutdown is not.

**Fix.** Before it says `lost` to one of those, a controller asks the hosts that keep the guest's stops. It says `too_old` if one knows the request, and
`unreachable` while one that is not retired does not answer.

**Weighed.** Withdrawing the suspend. The first try may have been acknowledged, and a recovery would then undo a durable stop.

**Test.** `a_suspend_that_a_recovery_may_bring_back_is_not_told_that_its_guest_is_lost`.

**Cost.** Five calls. A suspend or shutdown of a lost guest gets `unreachable` for as long as its dead host is neither back nor retired.
