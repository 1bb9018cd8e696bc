# A late seal aborts a move with local disks

**Open.** A late seal is taken back only for a guest without local disks, since those take their last writes once.

**How it shows.** `a_power_cut_of_either_host_in_the_handoff_costs_a_local_disk_no_flushed_write` failed in two full runs. Moves overran 300 ms and aborted before the step of their fault.
One run shared its machine with compilers. In the other, three of six cases failed, and a reading four minutes later had the hypervisor taking 40% of the CPU.
In the first run, one VM also did not boot in time, and one did not go on in time. Neither was traced, and no earlier build was run beside them.

**Likely cure.** Let local disks reopen, with the model of their rules first. Until then, a move that cannot reopen could seal only with more time to spare.

## Three more failures of that run

The hypervisor took 16 to 40% of the CPU in three readings. Each of these had passed in the run beside the compilers.

| Test | What happened |
| --- | --- |
| `a_move_meets_its_deadline_on_a_host_that_is_short_of_cpu` | The move gave up 1 s before its deadline, with next to nothing left to send. |
| `a_drains_move_on_a_slow_link_costs_few_threads_flushes_connections_and_files` | Ten of 20 guests had moved after 40 s. Two hosts said that they lost half their time. |
| `a_torn_variable_costs_the_next_boot_few_syncs` | It ended after 205 s, and allows its boot 200. The other run took 166 s. |
