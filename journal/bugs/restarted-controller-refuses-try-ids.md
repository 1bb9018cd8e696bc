# A controller that restarted in an outage refused to withdraw a try

**Found by** the testers of etcd and of the record, both models.

**How it showed.** It granted a pause with a `try_id`, and refused its withdrawal because the host might run 0.3.0.

**Cause.** It looked for the host's release in a view that it had not read.

**Fix.** It takes that from the host's heartbeats.

**Test.** `monitoring::a_controller_that_restarts_while_the_ledger_is_down_serves_pauses`.

**Cost.** None.
