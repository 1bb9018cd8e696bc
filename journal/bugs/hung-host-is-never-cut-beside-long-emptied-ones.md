# A hung host was never cut beside hosts that had long been emptied

**Found by** the tester of the fixes to fencing, a model. It came of [a fix](rack-partition-cuts-two-hosts-if-the-third-is-drained.md).

**How it showed.** Two drained hosts had long been silent. The controller restarted, and a third host hung half a minute later. It was spared as part of a partition, and its guest stayed down.

**Cause.** A controller dates every record that it loads to its own start.

**Fix.** Such a silence counts only beside one that was found just after that start, as when the restart came in the middle of a partition. That is 15 s, or six heartbeats in a large fleet.

**Test.** `hosts_that_were_silent_before_the_controllers_started_spare_none_that_hangs_later`, in the simulator.

**Cost.** Hosts that fall silent later than that after a controller's start are not spared by those earlier silences.
