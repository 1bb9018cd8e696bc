# Two tests of VMs failed once on a full machine (open)

Each failed in one of three full runs.

- `a_vm_on_a_slow_link_is_not_stopped_while_its_buffers_hold_more_than_a_blackout`: the last pages took 293 ms where the policy aims at 150, and the move aborted.
  Ten runs on a quiet machine passed. Why the estimate was so low is not known.
- `disks_of_every_kind_move_with_a_running_vm_and_keep_their_holes`: the guest's kernel lost a CPU's timer about a second into its boot, apparently before any move.

Tests with VMs now reserve three cores each, and not one. That changes none of their limits, and fixes neither cause.
