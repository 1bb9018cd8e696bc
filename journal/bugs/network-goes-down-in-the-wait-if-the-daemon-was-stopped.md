# The network went down during a shutdown's wait

**Found** by the tester of upgrades, a model. With the daemon stopped and no sshd, systemd stopped the network at once, so no
guest could leave.

**Cause.** The unit was ordered after the network only through units that were not running.

**Fix.** It names the network itself.

**Test.** `the_network_outlasts_the_wait` in `testing/system/setup/shutdowns.rs`, which only reads the unit.

**Cost.** None known. The unit is only ordered after the network.
