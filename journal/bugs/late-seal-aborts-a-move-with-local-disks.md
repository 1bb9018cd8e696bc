# A late seal aborts a move with local disks

**Open.** A late seal is taken back only for a guest without local disks, since those take their last writes once.

**How it shows.** `a_power_cut_of_either_host_in_the_handoff_costs_a_local_disk_no_flushed_write` failed in two full runs. Moves overran 300 ms and aborted before the step of their fault.
One run shared its machine with compilers. In the other, three of six cases failed, and a reading four minutes later had the hypervisor taking 40% of the CPU.
In the first run, one VM also did not boot in time, and one did not go on in time. Neither was traced, and no earlier build was run beside them.

**Likely cure.** Let local disks reopen, with the model of their rules first. Until then, a move that cannot reopen could seal only with more time to spare.
