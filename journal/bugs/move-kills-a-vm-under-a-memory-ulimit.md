# A move killed a VM that was near a limit on memory

**Found by** a tester, a model. Under `ulimit -d` of 1300 MiB, the largest VM that started was lost in its next move. One that was 60 MiB smaller survived.

**Cause.** Admission read the cgroup and the machine, but no rlimit. QEMU maps a stack for each new thread and request, and aborts if it cannot.

| Weighed, by reading | |
| --- | --- |
| Check before a move or a backup | The guest's own disk requests start threads too. |
| Lift the limit for QEMU | It overrides the operator, and a hard limit needs a capability. |
| Run no VM under any limit | It also refuses limits that are harmless. |
| **Start no QEMU that could reach the limit** | Chosen. One check covers creates, starts, arrivals and the probe. |

**Cost.** The bound is generous: about 2 GiB above a small VM's memory for `ulimit -d`, and 7 GiB for `ulimit -v`. It is reckoned from QEMU's threads and queues, and not measured.
A VM that 0.5.1 started under a limit keeps the risk until it has left.

**Test.** `a_host_takes_no_vm_that_could_reach_its_ulimit`, which was seen to fail first.
