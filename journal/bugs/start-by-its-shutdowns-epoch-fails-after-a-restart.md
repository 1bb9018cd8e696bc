# A start that names its shutdown fails after a restart

**Found by** the tester of the core, a model.

**How it showed.** It got `stale_epoch`, and the VM stayed off.

**Cause.** The stops kept a shutdown only while it was pending.

**Fix.** They keep it while the guest is off, and such a start follows a guest that was booted afresh.

**Test.** `a_start_names_its_shutdown_after_a_restart_too`.

**Cost.** The copies of a stopped guest's stops keep its shutdown.
