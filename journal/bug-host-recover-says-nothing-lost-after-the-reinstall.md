# `host recover` finds nothing lost once a host that died with the ledger is reinstalled (open)

**Found by** the tester of the latest fixes, a model.

**How it shows.** A host dies with the ledger, is retired and joins anew. `host recover` says "no lost guest" and succeeds, though its guests
are gone. `host retire` had said that they were unknown. After an old ledger disk, neither command says so.

**Cause.** [`guests_unknown`](bug-host-recover-says-nothing-lost-after-one-machine-dies.md) ends with the retirement.

**Not built.** Kept for good, it would fail every later recovery of that name, so it needs an end of its own, such as a time. An old disk looks
like a good one, so failing there would fail every recovery of a host that died across a restart.

**Test.** `recovering_a_host_that_died_with_the_ledger_fails_after_its_reinstall_too`, which is expected to fail.
