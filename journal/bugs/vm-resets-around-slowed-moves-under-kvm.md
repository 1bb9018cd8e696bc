# A VM reset twice around slowed moves under KVM

**Found by** [the newcomer who tried 0.5](../a-newcomers-trial-of-0.5.md), a model, on an emulated AMD-V.

**Likely cause.** The supervisor [reset a VM in silence](failed-vcpu-is-reset-in-silence.md) after an error of KVM's. That is fixed.

**Tried again,** with that fix, on one of the emulated machines of `packaging/`, with Linux 6.12.95 and QEMU 10.0.2. Two hosts had a link of
10 Mbit/s, and the test guest had two vCPUs and wrote flat out. Eight moves were slowed for 7 to 16 s each, and aborted at their deadline of 62 s.
**No reset reproduced.** The guest booted once, found no error and got no hold. So the cause is not confirmed.

In a ninth move, the emulated processor that ran a vCPU stopped taking interrupts, even an NMI, and its machine hung. That points at the
emulated AMD-V, which also hung the newcomer's machine.
