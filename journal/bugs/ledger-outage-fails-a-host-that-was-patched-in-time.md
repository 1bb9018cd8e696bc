# An outage of the ledger failed a host that was patched in time

**Found by** the tester of patch nights, a model.

**How it showed.** A script succeeded while etcd had no majority. When etcd came back, after the patch's timeout, the host was
failed before its runner's next try got through.

**Cause.** The timeout took silence for a runner's failure at a time when no runner could be heard.

**Fix.** A controller fails no host for lateness until its view has been current for 10 s.

**Test.** `a_runner_has_time_to_report_after_an_outage_of_the_ledger`.

**Cost.** The host of a dead runner is failed later, and not while the ledger keeps lapsing.
