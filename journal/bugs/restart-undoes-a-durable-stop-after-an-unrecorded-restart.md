# A restart undoes a durable stop after a restart that the ledger missed

**Found by** the tester of the core, a model.

**How it showed.** A guest was restarted behind a partition, and paused there. That host and two neighbours were fenced, and it restarted
running.

**Cause.** The rule for this case counted silent neighbours, and fenced ones are not silent.

**Fix.** `Survey::generations` counts an order to start as obeyed until that host answers. Nothing records who its neighbours then were, so
the guest is held.

**Test.** `stops_are_in_doubt_after_an_order_to_restart_until_that_host_answers`.

**Cost.** More guests come back held, and need a `guest resume`.
