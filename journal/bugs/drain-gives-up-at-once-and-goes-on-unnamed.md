# `drain` gave up at once, while its drain went on

**Found** by the tester of clients, a model. The controller died before its first answer, and was back in 2 s. The CLI
exited with 3, and named no drain.

**Cause.** Only the watching rode out an outage. The call that starts the thing was made once.

**Fix.** After an unknown outcome, `drain`, `migrate` and `rollout start` wait up to 60 s for the cluster, and repeat
the call under the same request id. If the cluster is there and says `unreachable` again, such as for a silent host,
that is the answer. Every command that may have started something says how to look.

**Test.** `a_drain_rides_out_an_outage_that_takes_its_first_answer` in `cluster/lost_replies.rs`.
