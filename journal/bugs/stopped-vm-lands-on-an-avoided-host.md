# A stopped VM landed on an avoided host

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**How it showed.** A host rebooted during a drain with `--avoid`. Its cordon kept its stopped VM out, and that came back on the avoided host.

**Cause.** A return is placed as a restart is, and that knew nothing of drains.

**Fix.** A lost guest keeps off the hosts that the drains and rollouts of its host avoid. A stopped VM waits for another. A guest that is to run takes one if no other will do, and so does a recovery that names it.

**Test.** `a_stopped_vm_returns_to_no_host_that_its_drain_avoids` and `a_guest_that_is_booted_afresh_keeps_off_the_hosts_that_its_hosts_drain_avoids`.

**Cost.** Such a VM blocks the drain until there is room. A guest that gets a new id, by `--afresh` or otherwise, does not wait, even if it is stopped.
