# A ledger that was lost just after a reinstall refused the new machine

**Found by** a tester, a model, as a lead.

**How it showed.** A drained host was reinstalled and uncordoned, and the ledger was lost within a second. The name was kept for the old machine.

**Cause.** The [entry that names the machine](lost-ledger-believes-the-first-machine.md) reached its carriers only with their heartbeats, later than the end of the cordon.

**Fix.** It is handed to them as soon as the machine is recorded as up.

**Test.** `a_reinstalled_machine_keeps_its_name_if_the_ledger_is_lost_as_it_returns_to_service`.

**Cost.** Up to six calls when a host has rebooted. A ledger that is lost before they arrive is as one that was lost before the first report.
