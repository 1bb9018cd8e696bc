# A late seal aborted a move with local disks

**How it showed.** `a_power_cut_of_either_host_in_the_handoff_costs_a_local_disk_no_flushed_write` failed in two full runs. Moves overran 300 ms and aborted before the step of their fault.
One run shared its machine with compilers. In the other, the hypervisor took 16 to 40% of the CPU.
In the first run, one VM also did not boot in time, and one did not go on in time. Neither was traced.

**Cause.** A late seal was taken back only for a guest without local disks, since those took their last writes once.

**Fix.** [Local disks reopen too](../late-seals.md#local-disks).

**Tests.** `a_local_disk_outlasts_a_late_seal_with_what_its_vm_has_written_since`, whose move aborted before the fix, and `disks_with_a_fault_and_a_late_seal`.

## Three more failures of that run

Each failed again on the old build, while the hypervisor took 30 to 46% of the CPU.

**`a_move_meets_its_deadline_on_a_host_that_is_short_of_cpu`** gave up with nothing left to send. Its source runs for 10 ms in every 200, and the final pause must begin 5.45 s into the 7.

- A copy skips to its final pause if another round might not fit. That counted only the time of the pages, which was nil. It now adds four of the source's recent stalls, of at most 300 ms each.
- A turn at the link is made to last for a stall, but the first round's last batches shrank to a third of that. They now keep their size on a host that stalls.

Beside six busy loops on four cores, in turn, the old build passed five runs of six and the new one all six. That is too few to prove a gain, and the two changes were not timed apart. Each has a unit test.

**`a_drains_move_on_a_slow_link_costs_few_threads_flushes_connections_and_files`** measured its tracer. The threads of starved hosts were suspected, but the first moves are as slow, before any host knows that it starves.
`strace` stops a process twice at each call, whichever it prints, and serves all of them on one thread. It made 3.7 million calls of its own in a drain of 21 s, and the hosts reported up to 58% of their time as lost.
The test now allows each move its patience, and not the whole drain. Its budgets are unchanged.

**`a_torn_variable_costs_the_next_boot_few_syncs`** measured QEMU. For each of the 873,000 bytes, QEMU hands a write and a sync to its pool of threads. That made 8.1 million `write` calls, nearly all to wake a thread.
The supervisor's trap took a sixth as much CPU as QEMU, so even a free one would not have helped. On one core, where no wake-up crosses cores, the test still took 181 s.
It now calls the firmware stuck if those calls cease or pass 20 million, and not after 200 s. Its limit on syncs is unchanged.

A second reader, a model, checked both changes of tests.
