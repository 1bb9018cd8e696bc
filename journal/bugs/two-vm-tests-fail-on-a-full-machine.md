# Two tests of VMs failed once on a full machine (open)

Each failed in one of three full runs.

- `a_vm_on_a_slow_link_is_not_stopped_while_its_buffers_hold_more_than_a_blackout`: the last pages took 293 ms where the policy aims at 150, and the move aborted.
  Ten runs on a quiet machine passed. It failed again at a load of 80, with 243 ms where one pass takes 62. Our reading is that the policy counts one pass and
  the buffers, and leaves out both the batch in which QEMU's write is blocked and the devices. That has not been traced.
- `disks_of_every_kind_move_with_a_running_vm_and_keep_their_holes`: the guest's kernel lost a CPU's timer about a second into its boot, apparently before any move.
  The plain QEMUs of `packaging/emulated.py` hang in the same way now and then, so we take it for a fault of the emulation.

The hang was sought again with Linux 6.1.197 and QEMU 10.0.2: 1,200 boots of the guest's kernel under plain QEMU, with two vCPUs, at loads of 6 to 400 on 32 cores. None hung.
900 of them had the product's machine options. They ran a shell in place of the guest's `init`, so loading its modules and pausing it during its boot remain to be tried.

Tests with VMs now reserve three cores each, and not one. That changes none of their limits, and fixes neither cause.

Others fail while further clusters share the machine with the suite. Nothing was changed for them.

- Six tests of the fault table failed at a load of about 100, and `a_vm_is_kept_if_its_destinations_folder_fills_fails_or_freezes` also at about 70. Mostly a move missed its blackout limit of 300 ms, and aborted.
- `a_move_costs_few_threads_flushes_connections_and_files` failed once. Its fourteenth move crawled for 7 s under `strace`, and the destination renounced. The stall was not traced.
- `a_disk_moves_with_a_vm_that_never_ran_is_held_sleeps_or_is_off` failed once beside a build. Its guest's kernel lost a CPU's timer, as above.
