# Making a VM still

## The problem

The engine took QEMU's `stop` to leave the disks idle. Testers, who are models, showed with ten scripts that it does not. A drain only holds back the next step of a command that has several:
a long read of a CD, a TRIM, an UNMAP, a WRITE SAME. That step is made afterwards, in a stopped VM. On ATA the drain can also wait for the step that it holds back, for ever.
Every change of exports or nodes drains too, so backups and the copies of local disks hung VMs without any `stop`.

## Options

These ran on bare QEMU 10.0.2, under emulation.

| Option | Result |
| --- | --- |
| Plain `stop` | 6 of 7 hung in a TRIM. 194 of 215 long CD reads and 247 of 283 UNMAPs went on afterwards. |
| `stop`, then wait until the disks are dry | No late step in 730 stops. The hangs stay. |
| Hold the vCPUs anywhere, wait, `stop` | 1 hang in 5,665. A held vCPU can have QEMU's locks, or be on its way to a device. |
| Park them in safe places, wait, `stop` | No hang in 165,285, but one late read in 907. |
| Hide TRIM, and put CDs on SCSI | It changes the guest's hardware, and does nothing for running VMs or for WRITE SAME. |

## The choice

`board/brake.rs` combines the second and the fourth, and spends on each VM only what its buses need.

| Its drives | A stop | Any other drain |
| --- | --- | --- |
| None | `stop` | |
| Virtio only | `stop`, dry | As it is |
| SCSI | `stop`, dry, and `stop` again for the flush | As it is |
| SATA or IDE | Park, dry, and then as for SCSI | Park, dry, the commands, dry |

- **Dry** is an instant at which QEMU's main loop and every thread of its pool sleep. Two equal looks at all threads did not come in 45 s for a busy Linux on loaded cores, probably because timers wake the main loop.
  So that gets one look, between two at the others.
- **A safe place** is a condition wait, an interrupted `KVM_RUN`, or the emulator's generated code. The vCPUs are let go once `stop` waits for them.
- **A stop that takes too long is given up under the same pass.** Giving the pass back first would let the next pause be granted while a disk still works.
- **Our own readers would keep the disks wet,** so a stop makes backups and copies wait with their next request.
- **QEMU's limit on writes holds a step back without waking any thread.** While a move sets one, stops repeat until the count of requests stands.
- **A harvest changes all exports under one hold,** and leaves the guest ten times as long to run. The hold counts as a stall. The first try is given up after 100 ms, and the next waits for the disks, as the drain itself would.
  At first no try lasted over 0.5 s. A tester then showed that a VM with an idle CD and a long queue on another disk was never backed up, and was held again and again.
- **Without `ptrace`** nothing can be parked. A drain then waits until the ATA drives have had no dangerous command for a second. With 20 ms, a Linux that trimmed in a loop hung at its third pause. No test runs that path, which still has a gap.

## Looking again

The plan was to read the log and the bitmaps once more before the seal. That alone would have missed the bugs: neither is cleared in a final pause, so a second write to the same place does not show.
So the logged pages are compared with what was sent, and for local disks QEMU's count of requests is compared as well. A change releases the final hold, and the daemon tries again.

## I/O threads

One lost an interrupt in about a tenth of the stops on one core. Parking left 1 hang in 1,120 on SCSI. Writing to its eventfd after each `cont` cured it, but Linux then logs a new size for each disk.
Without a thread there was no hang in 2,958, so none is started. All disks of a VM are now served by QEMU's main loop. What that costs a very busy disk was not measured.

## Cost

A Linux VM of 128 MiB with 2 emulated vCPUs, under a build for tests. Each cell has the medians of two runs, of 100 pauses and 9 moves, in ms. The builds took turns on cores with a load of 60 to 200, so only large differences count.

| Drive | Pause, 0.6.0 | Pause, now | Blackout, 0.6.0 | Blackout, now |
| --- | --- | --- | --- | --- |
| None | 2.9, 7.2 | 5.1, 4.1 | 21, 46 | 68, 76 |
| Virtio | 6.6, 12.4 | 12.7, 12.5 | 31, 58 | 97, 119 |
| SCSI | 8.0, 3.8 | 8.0, 3.9 | 45, 32 | 92, 58 |
| SATA | 3.8, 4.1 | 9.4, 3.3 | 31, 47 | 91, 45 |

The later build also compares all memory in the final pause, and that was not separated from the second look. With the brake alone, guests that trimmed or wrote all the time had median blackouts of 34 to 49 ms.
A pause of a guest that always has a long ATA command under way took 25 to 29 ms, and 362 ms at worst. No large VM was timed. The second look adds one scan of its page tables, while the last pages cross the link.

## What is left

Under emulation a vCPU that is let go ends its present block of code, which could begin a TRIM. Single steps to the end of that block would each need a core, and a breakpoint on the emulator's entry
misses chained blocks, so both were rejected by reading. Guests that send TRIMs or read a CD without DMA all the time took 5,598 and 7,147 pauses with no hang and no refusal. KVM has no such gap.

QEMU's own stops and drains have no guard: at a disk error, at a guest's reboot, and in libvirt's QEMU during an import.
