# Open: a frozen supervisor keeps a slowed VM's vCPUs held

**Found by** an earlier tester, a model.

**How it showed.** A supervisor is frozen while it throttles its VM. The guest stands still until the supervisor goes on or dies.

**Cause.** The throttle stops the vCPUs with `ptrace`, and only their tracer can let them go.

**Fix.** None was built. No answer is wrong meanwhile: the guest cannot be shown, and `stall_ms` then counts the whole hold.

| Weighed, by reading | |
| --- | --- |
| Another thread, or the daemon, lets them go | The kernel takes that only from the tracer, and a freeze stops all of its threads. |
| A process of its own traces, and ends each hold by a timer | Each hold then waits for one more wake-up, and [late holds already keep moves from ending](hot-vms-move-hardly-ends-on-a-busy-host.md). Under Yama it may not trace QEMU, which is not its child, unless QEMU allows that. We have no kernel with Yama to try it on. |
| The daemon thaws the supervisor | It undoes what an operator has done on purpose. |

A frozen supervisor also [holds up QEMU's stream](vm-freezes-when-its-stream-is-held-up.md), which can stall the guest too.

**Test.** `a_frozen_supervisor_keeps_no_vcpu_back`, which is expected to fail.
