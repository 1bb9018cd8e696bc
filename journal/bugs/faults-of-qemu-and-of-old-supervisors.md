# Faults of QEMU and of old supervisors

**Found by** earlier testers, who are models, and by the project's own tests.

## Old supervisors

| How it showed | Cause | Fix |
| --- | --- | --- |
| A VM that 0.3.0 started lost a planted write in a move to a host of 0.4.0. | That host skips [what the source's daemon adds](../comparing-a-vms-memory.md#vms-that-030-started). | The source refuses the move, unless the destination is known to run 0.5.0 or later. |
| A VM of machine type 11.1 that 0.4.0 started ran despite a pause in its move. | Its QEMU lacks the flag that makes a stream wait. | The source ends the move unless the VM is at rest, and looks again every 20 ms. |

**Tests.** `a_vm_of_0_3_goes_only_to_a_host_that_checks_it` and `an_old_vm_of_a_new_machine_type_moves_only_while_it_is_at_rest`. They test the rule, and came with it.
Neither move was tried with the old programs, and the second needs QEMU 11.1.

**Cost.** Such a VM blocks a drain until an operator has upgraded its destination, or paused it.

**Left.** A source whose daemon is old refuses nothing. A VM of 0.3.0 is lost if its QEMU deadlocks as its move aborts, since only its supervisor could ask. A supervisor of
0.4.0 answers the late call-off of a snapshot with success. All of that is in programs that the tests do not have, so none has an expected failure.

## QEMU (open)

| Fault | Why it stays |
| --- | --- |
| QEMU [once spun in `stop`](../local-disk-copy.md). | It was fixed on a reading that is still unconfirmed, and has not come again. |
| QEMU 10.0.2 twice died on its assertion in `iotlb_to_section`. | It is in the emulator, and happened without Stillpoint. Such a VM is lost, as after any crash. |

We cannot bring either about, so no test can fail for it every time.
