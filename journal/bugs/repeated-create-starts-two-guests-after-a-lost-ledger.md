# A repeated create started two guests after a lost ledger

**Found by** the tester of histories, a model, on 0.3.0.

**How it showed.** A controller froze between claiming a create and calling its host. etcd was begun anew, the repeat was
served, and the controller thawed and started another.

**Cause.** A claim of any age was acted on. Only a host that the new ledger had heard refused it.

**Fix.** The order lapses on the host's own clock, 3 s after the ledger last showed the claim. A new ledger waits that long for a
host before it serves a repeat. A controller whose order has lapsed looks the claim up again.

**Tried.** Looking the claim up just before the call left the instant between the two.

**Tests.** The simulator's `repeats::a_slow_create_starts_no_guest_...` and `repeats::a_create_that_stalls_as_it_is_sent_...`.

**Cost.** Each create makes one more call, `time`. A host of 0.3.0 refuses that, and its orders do not lapse. A slow create makes one
more read, and is `unreachable` if the ledger is away.
