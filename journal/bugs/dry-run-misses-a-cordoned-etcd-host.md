# A dry run counted on a member whose host stays cordoned

**Found by** the tester of the operator's tools, a model. Release 0.3.0 has it too.

**How it showed.** Two of etcd's three hosts had a guest and a plain cordon. The rollout's dry run exited with 0. The rollout patched one host, and was then blocked.

**Cause.** An empty host with a cordon is safe to reboot, so its member may go down at any moment. The rehearsal gave the member back after the turn.

**Fix.** The rehearsal keeps it out, and so it does with a member that may go down already. It names the hosts that are then needed.

**Test.** `a_dry_run_does_not_count_on_a_member_whose_host_stays_cordoned`.
