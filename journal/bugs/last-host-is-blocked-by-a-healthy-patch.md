# A rollout's last host was blocked by a healthy patch

**Found by** the tester of the fixes to reboots. 0.3.0 did not have it.

**How it showed.** Another rollout patched a host that was done in this one. This one had one host left, called itself `blocked` with
no blocker, and its runner gave up.

**Cause.** It compared the number of hosts that others patch, which includes done ones, with the number that wait.

**Fix.** It is `running` while another rollout patches one of its hosts, and some host waits that is not being patched.

**Test.** `a_rollouts_last_host_waits_for_anothers_patch_of_a_host_that_is_done` in the controller.

**Cost.** None.
