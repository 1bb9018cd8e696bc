# A pledged guest stayed lost beside an absent host

**Found by** the tester of the core's fixes, a model. Release 0.3.0 runs the guest on.

**How it showed.** An unrelated host had been off since the ledger started. The [unasked recovery](pledge-loses-a-guest-whose-destination-crashed.md) was refused for good.

**Cause.** A recovery suspects every host that this ledger has not heard.

**Fix.** The marks and an unclaimed file rule such hosts out, so the recovery needs no word of them, [retired or not](pledged-guest-stays-lost-after-an-unrelated-retirement.md).

It also stayed lost while every host was cordoned, and now [starts where it was saved](drain-calls-a-guest-lost-that-came-back-by-itself.md).

**Test.** `a_bystander_that_the_ledger_has_not_heard_since_it_started_keeps_no_saved_guest_lost` and `a_saved_guest_comes_back_though_every_host_is_cordoned`.
