# A rollout forgot why a host waited, and emptied it in vain

**Found by** a model that played an operator in a changeover from libvirt.

**How it showed.** Another manager's VM kept a host from its reboot. The rollout emptied the host, found it unsafe, took the turn back and
tried again: three VMs made 21 moves in two minutes. Once the window had ended, no report gave a reason.

**Cause.** Only an empty, cordoned host looked for such VMs. Its answer was kept with the host's wait for another try, and every change of the
order clears those waits, also the end of the window. A controller that restarted wrote an empty list of blockers, since a paused rollout tries no host.

**Fix.** The rollout asks each host that it has chosen, as a dry run does, before it gives the turn. A host that gives its turn back keeps its
blockers until it is looked at again. A controller that takes over a stopped rollout begins with the recorded ones.

**Not done.** Having heartbeats carry the answer would make every host walk its processes all day. A cancelled rollout keeps no blockers.

**Cost.** One call before each turn, and up to 1 s if that host hangs. A refused host is asked again after 5 s, and then twice as late each time, up to 30 minutes. A resume asks at once.

**Tests.** `a_rollout_empties_no_host_while_a_foreign_vm_runs_there`, `a_rollout_still_says_why_a_host_was_not_patched_after_its_window_and_a_restart`.
