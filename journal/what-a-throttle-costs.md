# Reporting what a throttle costs

In a model's trial, a move reported a blackout of 104 ms while its VM's client waited for 1,717 ms. QEMU runs a throttled vCPU for 10 ms between sleeps,
so at 99% each sleep takes 990 ms, and a request can meet two.

[Slices](slicing-a-vm.md) have since replaced that throttle, and are measured. The rest holds for VMs that still get it.

Stock QEMU does not report its sleeps, and the stand-in's own meter has one figure for all its moves. So `stall_ms` is worked out from the strongest throttle that was asked for. It is too high
if QEMU had not yet acted on that.

Aborts said that slowing does not help, although the same load sometimes moved. They also advised the length of the last pass as the limit, of which a pass may take only half.
So the advice could not work. They now say what was seen, and the limit that this pass needed.
