# A guest was shown without its rules after its host had lost them

**Found by** the tester who checks the record of requests, a model.

**How it showed.** A host's daemon restarted with an empty data folder while etcd was down. A controller that had the guest's rules showed none.

**Cause.** A fix of this round lets the host's word overrule a view that may be stale. A host without the entry shows the default rules.

**Fix.** The controller then asks whether the host has an entry. Rules that were cleared leave one.

**Test.** `a_controller_without_the_ledger_shows_the_rules_that_a_host_has_lost`.

**Cost.** One more call in that case.
