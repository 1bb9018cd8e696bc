# The format was raised while an old controller was down

**Found by** the tester of upgrades, a model.

**How it showed.** A controller of 0.4.0 that was down before the first upgrade was shut out after 30 s.

**Cause.** Its peer of 0.4.0 had removed its record, so the ledger had no trace of it.

**Fix.** Hosts keep its address in their notes, but those of earlier releases cannot be asked for it. So on etcd, `auto` waits until every host is upgraded, asks them,
and waits for each controller that they name. The refusal of a call that needs the format says which wait it is.

**Test.** `an_older_controller_that_went_down_before_the_first_upgrade_is_waited_for`.

**Cost.** A cluster that comes from 0.4.0 on etcd gets local disks, fencing and the event log only with its last host. Hosts also name up to four controllers that
are gone for good. `upgrade_ledger = "now"` ends either wait. A cluster without hosts has no witness, and waits only the 30 s.
