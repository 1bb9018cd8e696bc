# Open: a VM resets around moves under an emulated KVM

**Found by** [the newcomer who tried 0.5](../a-newcomers-trial-of-0.5.md), a model, on an emulated AMD-V.

**Likely cause.** The supervisor [reset a VM in silence](failed-vcpu-is-reset-in-silence.md) after an error of KVM's. That is fixed.

**Tried again,** with that fix, on one of the emulated machines of `packaging/`, with Linux 6.12.95 and QEMU 10.0.2. Two hosts had a link of
10 Mbit/s, and the test guest had two vCPUs and wrote flat out. Eight moves were slowed for 7 to 16 s each, and aborted at their deadline of 62 s.
**None of them reset it.** The guest booted once, found no error and got no hold. So the cause is not confirmed.

In a ninth move, the emulated processor that ran a vCPU stopped taking interrupts, even an NMI, and its machine hung. That points at the
emulated AMD-V, which also hung the newcomer's machine.

**A reset did come in an unslowed move,** while [the kernel's log](../comparing-a-vms-memory.md) was tried under the same KVM. The move committed, the guest
reset with nothing on its console, and the machine hung within moments, waiting for one of its processors. The reset was counted as a reboot.

| The kernel's log | Committed moves | Resets | Machines that hung |
| --- | --- | --- | --- |
| Off | 16 | 0 | 1, in that ninth move |
| On | 16 | 1 | 1 |

The emulator is our suspect, but these are too few moves to clear the log. Real hardware would settle it.
