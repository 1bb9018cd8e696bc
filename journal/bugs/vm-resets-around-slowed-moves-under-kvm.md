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

## Could the kernel's log reset a VM?

This is by reading alone, and from our knowledge of Linux and KVM.

| Way | Result |
| --- | --- |
| A write to a protected page fails | No. The protection is asynchronous, so the kernel lifts it by itself, for KVM's faults too. A failure would also give a `panic` hold, and not a reboot. |
| The calls that QEMU is made to make | No. They are over before it opens KVM. |
| The log is left on | No. It ends with its stream, and was never on at the destination, where this guest reset. |
| The comparison sends a wrong page | No. It only names pages, which are then read from the stopped guest. |
| **Both logs miss one write** | **Possible.** |

Under KVM both logs rest on one thing: a page loses its right to be written in the nested page tables, and the processor's TLB is flushed. A write through a stale entry escapes both.
Without the kernel's log, a VM of up to 128 MiB had all of its memory read in the final pause, which would find that write. With it, 0.5.1 read only the pages that the log names.

So the log cannot harm a VM, but on a processor that misses a flush it can fail to save one that 0.5.0 saved. That would fit a reset just after a commit, on an emulator that also loses interrupts.
It does not explain the first two resets, whose moves aborted. `--compare-memory` reads all memory and uses no such log, so many moves with and without it would test this.

## What has changed since

Under KVM the final pause again reads all memory, if that fits a quarter of the blackout limit at a guessed 1 GiB/s for each of up to eight threads. If the quarter runs out, it falls back on the
log, so a busy host loses only that time. `all_memory_is_read_under_kvm_only_while_there_is_time` tests that choice on plain memory. It has not run under KVM, and the resets are still unexplained.

## The control: QEMU alone resets the guest too

The same guest, with two vCPUs and writing flat out, was moved on an emulated AMD-V machine with three processors, Linux 6.12.124 and QEMU 10.0.2.
The real machine under it was busy. Each run was meant to have 100 moves.

| Moved by | Moves | Resets of the guest | How the run ended |
| --- | --- | --- | --- |
| QEMU's own `migrate`, with no part of Stillpoint and no `userfaultfd` | 100 | 1, just after move 52 | It finished. |
| Stillpoint 0.5.1, with `--compare-memory` | 35 | 1, around move 2 | A processor of the emulated machine locked up. |
| Stillpoint 0.5.1, without | 2 | 0 | The emulated machine itself went down, with nothing on its console. |

The guest found no wrong page or block, and no reset left a word on its console.

So such a reset needs neither Stillpoint nor the kernel's log, and it also comes when all memory is equal on both hosts. With the two dead machines, that
leaves the emulator as the cause by far most likely. It does not prove that Stillpoint has no second cause, and the counts are too small to compare rates.
