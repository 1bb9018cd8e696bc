# Rollouts stood still, and showed `running`

**Found by** a tester, which is a model. A host that had failed earlier never got a turn under a limit on racks. Notices went only to a zone that was held up. A soak waited for ever for vetoed donors. A host that was patched by hand halted a soak for good.

**Cause.** The choice, the notices and the report each had their own idea of who may go.

**Fix.** They ask one [gate](../who-may-go-in-a-rollout.md). A soak that has not begun is `blocked` if no donor can go. Only a host that was handed out counts as healthy.

**Test.** `scripts/turns/standstills.rs`.

**Cost.** None.
