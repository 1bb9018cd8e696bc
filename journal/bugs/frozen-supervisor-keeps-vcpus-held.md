# Open: a frozen supervisor keeps a slowed VM's vCPUs held

**Found by** an earlier tester, a model.

**How it showed.** A supervisor is frozen while it throttles its VM. The guest stands still until the supervisor goes on or dies.

**Cause.** The throttle stops the vCPUs with `ptrace`, and only their tracer can let them go.

**Fix.** None was built. The tracer would have to be a process of its own, which a timer of the kernel's kills. That alone would not keep the guest
running, since a frozen supervisor also [holds up QEMU's stream](vm-freezes-when-its-stream-is-held-up.md).

**Test.** `a_frozen_supervisor_keeps_no_vcpu_back`, which is expected to fail.
