# A host that was shut out deleted guests for revoked tokens

**Found by** the tester of etcd and tokens, a model.

**How it showed.** After `host revoke` and `token revoke`, the token still deleted a guest at that host 70 s later.

**Cause.** Every `forbidden` answer to a heartbeat counted as word from the ledger. That was meant for a retired host.

**Fix.** No refusal counts. A retired host is in touch while a current controller calls it with the digest of its own revocations.

**Test.** `only_a_pulse_that_shows_no_missed_revocation_keeps_a_host_in_touch` in the host, and
`a_retired_host_that_reaches_a_controller_is_in_touch` in the simulator. The audit's drill had relied on the bug: it deleted a guest on a revoked host that had restarted.
It now expects that refusal, and deletes another guest there before the restart.

**Cost.** One call for each heartbeat of a retired host. It deletes nothing while its controller runs 0.3.0, or once its key is revoked.
