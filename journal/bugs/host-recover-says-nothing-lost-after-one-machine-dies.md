# `host recover` found nothing lost after a host had died with the ledger

**Found by** the tester of the operator's tools, a model.

**How it showed.** One machine had the embedded ledger and a host. After its retirement, `host recover` said "no lost guest" and succeeded,
though its guests were gone.

**Cause.** An empty list was taken for proof.

**Fix.** A retirement notes that the ledger had no record of the host, which shows as `guests_unknown`. The command then recovers what it
can, and fails. The guests' definitions were only on those two disks, and do not come back.

**Test.** `recovering_a_host_that_died_with_the_ledger_fails_and_says_so`.

**Cost.** One new field in a host's mark and in the API.

**Test of what stays.** `a_guest_is_listed_as_lost_after_its_host_has_died_with_the_ledger`, in the simulator, is expected to fail.
