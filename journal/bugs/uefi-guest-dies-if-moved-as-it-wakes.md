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

**A later try did not reproduce it.** Four guests at most shared four cores, with 256 MiB each and QEMU 10.0.2.

| Meanwhile | Wakes in a row, with `no_console_suspend` | First wakes after a boot | Failed |
| --- | --- | --- | --- |
| QEMU alone, no move | 62 | | 0 |
| QEMU alone: `stop`, `migrate` and `cont`, once within 1.5 s of the wake | 87 | 52 | 0 |
| A release build of d513a602, moving without a rest until the guest answered: 496 moves | 32 | 53 | 0 |

So the control says nothing, since the case itself did not fail. These guests had no network card, no local disk and no `--compare-memory`, which lengthens a blackout.

**Next.** Add those one at a time, and starve the vCPUs, until it fails again. Then repeat the control.
