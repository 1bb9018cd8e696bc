# Open: a VM that writes overruns its blackout at each try on a slow link

**Found by** the tester of clients, a model.

**How it shows.** The test guest writes 1 MiB/s on a link of 16 Mb/s, or 2 MiB/s on 40 Mb/s. It is never slowed, and each move aborts at `max_blackout`. Nothing is lost, but a drain does not end.

**Cause,** by reading. The rule for the final pause counts QEMU's last pass, and not what waits in the daemon's pieces, two sockets and the relay. QEMU keeps those full by sending hot pages again.

**Tried.** The daemon kept to its short tail of 256 KiB from the time that a quarter of a pass would fit. On 40 Mb/s, 3 of 3 moves then committed in about 250 ms, with the VM slowed. On 16 Mb/s, 3 of 3 still overran.
It was not kept: it mends only a part, and changes the pace of every VM's move, which was not measured. The rest probably needs the supervisor's buffers to follow the link's rate.

**Test.** `cluster::vms::memory::a_vm_on_a_slow_link_is_not_stopped_while_its_buffers_hold_more_than_a_blackout`, which is expected to fail.
