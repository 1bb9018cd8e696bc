# A VM that writes overruns its blackout at each try on a slow link

**Found by** the tester of clients, a model.

**How it shows.** The test guest writes 1 MiB/s on a link of 16 Mb/s, or 2 MiB/s on 40 Mb/s. It is never slowed, and each move aborts at `max_blackout`. Nothing is lost, but a drain does not end.

**Cause,** by reading. The rule for the final pause counts QEMU's last pass, and not what waits in the daemon's pieces, two sockets and the relay. QEMU keeps those full by sending hot pages again.

**Tried.** The daemon kept to its short tail of 256 KiB from the time that a quarter of a pass would fit. On 40 Mb/s, 3 of 3 moves then committed in about 250 ms, with the VM slowed. On 16 Mb/s, 3 of 3 still overran.
It was not kept: it mends only a part, and changes the pace of every VM's move, which was not measured. The rest probably needs the supervisor's buffers to follow the link's rate.

**Fix.** What waits in buffers counts as owed, and the daemon's tail and the supervisor's sockets shrink with the link's rate. With only that, one move of six overran, by 5 ms:
the rate had been measured over ROMs that pack to a third. So the rest must now fit unpacked, unless the guest can be slowed no further. Then 15 of 15 moves at 8 Mb/s committed within 300 ms.

**Test.** `cluster::vms::memory::a_vm_on_a_slow_link_is_not_stopped_while_its_buffers_hold_more_than_a_blackout`.
