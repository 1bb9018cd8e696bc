# Relying on a QEMU, and a KVM, that we have not run

## The problem

A tester, a model, read QEMU's source against ours. From machine type 11.1, a stream no longer waits for the acknowledgement that [we withhold](qemu-run-control.md).
On 11.1.5 a VM stood still for 3.7 s while shown as running, and then printed under a granted hold. Our probe had asked only for the version.

## Versions

| Option | |
| --- | --- |
| Refuse versions that we have not run | Each QEMU upgrade would empty a host's offer. |
| Ask whether `switchover-ack-legacy` exists | The answer is stale once QEMU is upgraded under a daemon, and says nothing of the next change. |
| **Set it by machine type, and try the behaviour** | A type behaves alike under every QEMU. The probe moves an empty VM for 20 passes, stops it, cancels, and sees that it stayed as it was told. |

`-mon` and `query-kvm` are deprecated, and were not needed. The human monitor can be compiled out; the trial then fails. Deprecated types are offered again, since dropping them stranded their VMs.

We had guessed that this was the only change that mattered. Reading on showed a second: if QEMU 11.1 cannot take its disks back when a stream fails, it refuses `cont` for good. A test confirmed it.
Keeping the stream open until the disks are back would not cover one that breaks in its last bytes. So the supervisor completes a stream to nowhere, which is the one way out that we found. The VM
can then run, and can move again once it has.

## KVM and NFS

**None of this has run under KVM or NFS.** It comes from the source, and is tested against mocks.

| Mismatch | Rejected | Chosen |
| --- | --- | --- |
| Loading a vCPU writes kvmclock's time into RAM, so no sum after a load agrees. | Turning kvmclock off changes existing VMs. Skipping those bytes needs their address, which no command gives. | Sum between the last page and the first device. QEMU has stored a page once it reads on. Every restore does this, so it runs under emulation too. |
| A model takes its host's vendor. | A new key, which 0.4.0 cannot read | `vendor=` in `cpu`, for placement. The stream names it too, for older definitions. |
| Another TSC rate is only a warning. | Fixing the rate in the definition leaves out existing VMs. | The load fails on that warning. It rests on QEMU's wording. |
| `nolock` keeps locks on one host. | A trial needs a second host. | A writable disk on such a mount is refused. |
| NFSv4 drops locks with a lease. | Opening the disk again: another host may have written it. | The VM stays held, and the refusal of its move names this cause. |
