# A drained host was refused after a reinstall, if the ledger had restarted

**Found by** the tester of the operator's tools.

**How it showed.** Its heartbeats were refused for good as another machine's, and every `not_found` waited for it.

**Cause.** An empty machine could take a name only if the old one had answered this incarnation of the ledger.

**Fix.** Once gathering is over, a cordon under which the host was called safe shows as well that it has no guests.

**Test.** `a_drained_host_keeps_its_name_through_a_reinstall_and_a_restart_of_the_ledger`.

**Cost.** None.
