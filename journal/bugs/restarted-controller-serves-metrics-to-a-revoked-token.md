# A restarted controller served metrics to a revoked token

**Found by** the tester of the HTTP API, a model. Release 0.3.0 served none then.

**How it showed.** A controller missed a revocation, and started while etcd was down. It refused the token for guests, and took it for `/metrics`.

**Cause.** The hosts that judge a scrape came only from the ledger, which it had not read.

**Fix.** It then asks hosts whose heartbeats it gets. Until one has called, it goes by the revocations that it has heard of, as the manual says.

**Test.** `a_controller_that_starts_without_the_ledger_has_hosts_judge_a_scrape`.
