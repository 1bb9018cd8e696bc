# `host recover` found nothing lost after a reinstall, or an old ledger disk

**Found by** the tester of the latest fixes, a model.

**How it showed.** A host died with the ledger, was retired and joined anew. `host recover` said "no lost guest" and succeeded, though its guests
were gone. So it did after an old ledger disk, with no reinstall.

**Cause.** [`guests_unknown`](host-recover-says-nothing-lost-after-one-machine-dies.md) ended with the retirement. An old disk has the host's record, and so looked like a good one.

**Fix.** It outlasts the retirement, until a machine of that name reports a dead guest or is retired. A recovery after that is about a loss
that the ledger knows.

Hosts carry guests' names, and keep them while any host is awaited. So before a host that has not answered this ledger is retired, the
others list theirs. One that the ledger lacks sets `guests_unknown`.

**Weighed.** A time limit would bring the wrong answer back when it ends. Comparing digests needs no new call, but they also differ after
any deletion while a host is awaited.

**Test.** `recovering_a_host_that_died_with_the_ledger_fails_after_its_reinstall_too`, and
`recovering_a_host_fails_if_an_old_ledger_has_forgotten_its_guests_and_only_then`.

**Cost.** Such a retirement calls every host that is up. Names do not say where a guest ran, so a host may be flagged for another awaited host's
guests. Hosts of 0.3.0 list no names.

**Tests of what stays.** `a_dead_hosts_guest_that_is_newer_than_the_ledgers_disk_is_listed_as_lost` and
`an_old_ledger_learns_from_hosts_of_0_3_that_it_has_forgotten_a_guest`, in the simulator, are expected to fail.
