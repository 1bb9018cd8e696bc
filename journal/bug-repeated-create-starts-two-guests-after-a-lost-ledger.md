# A repeated create started two guests after a lost ledger

**Found by** the tester of histories, a model, on 0.3.0.

**How it showed.** A controller froze between claiming a create and calling its host. etcd was begun anew, the repeat was
served, and the controller thawed and started another.

**Cause.** A claim of any age was acted on. Only a host that the new ledger had heard refused it.

**Fix.** A claim that is a second old is looked up in the ledger again before the host is called. A stall in the instant
between that and the call can still do it.

**Test.** The simulator's `repeats::a_slow_create_starts_no_guest_on_a_host_that_the_new_ledger_has_not_heard`.

**Cost.** One more read for a slow create, which is `unreachable` if the ledger is away.
