# Open: the move of a hung QEMU lasts its deadline

**Found by** the tester who checks the record of requests, a model.

**How it shows.** A VM's QEMU hangs, and `guest show` says `executing: false`. Each of its moves still lasts the whole deadline, so a drain is `running` with no blocker for three of them: over 3 minutes by default. A hung supervisor is a blocker in 8 s.

**Cause.** Nothing but the deadline ends a stream that does not come.

No fix was built. Two were thought through, and each would abort moves that succeed now:

- Abort once the monitor has been silent for some seconds. A starved QEMU is as silent.
- Also require that no thread of QEMU is runnable. That holds as well for one that waits for slow storage, or is throttled with signals.

A blocker that leaves the move alone would be safe. It needs the host to tell the controller of the hang, which no message does yet.

**Test.** `cluster::vms::faults::the_move_of_a_vm_whose_qemu_hangs_ends_early`, which is expected to fail.
