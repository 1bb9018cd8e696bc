# A host that could not be called deleted guests for a revoked token

**Found by** the tester of etcd and tokens, a model.

**How it showed.** A firewall dropped calls to a host, whose heartbeats still went out. A revoked token deleted a guest there 70 s later.

**Cause.** Any current answer to a heartbeat counted as word, but revocations come only by a call.

**Fix.** An answer counts only if its digest of the revocations is the host's own. One without a digest, from a ledger that gathers, counts
as the last did.

**Test.** `only_a_pulse_that_shows_no_missed_revocation_keeps_a_host_in_touch` in the host.

**Cost.** None.
