# Open: a UEFI guest can hang or panic if it is moved as it wakes

**Found by** `testing/bench/linux_moves.py`, once it had guests with UEFI. One of them suspended itself to RAM and never came back.

**Symptom.** After the wake, the guest either stays silent while it counts as running, or gets a `panic` hold some seconds later. Its console
shows nothing, since Linux has suspended that too. The moves commit, and `--compare-memory` finds all RAM equal. A reboot brings it back.

**Tried.** Linux guests with OVMF and two emulated vCPUs slept, woke and rebooted in a loop, on a busy machine.

| Meanwhile | Wakes | Failed |
| --- | --- | --- |
| No move | 21 | 0 |
| A move every second or so | 13 | 1, a panic. The first move came 0.5 s after the wake. |
| The same under release 0.5.1 | 11 | 2, a hang and a stop |

One move before the sleep, and one during it, did no harm in one try each.

**Cause.** Unknown. It is older than the moves by pages, and RAM is equal. The suspect is the state of a vCPU or a device while the firmware or
the kernel starts the second vCPU, or a timeout of that which a blackout trips. The counts are too small to prove that moves cause it.

**Next.** Run the loop under QEMU's own `migrate`, with one vCPU, with pauses in place of moves, and with `no_console_suspend`.
