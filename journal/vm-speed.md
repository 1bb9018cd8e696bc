# Where a VM's move spends its time

[The new data path](one-data-path.md) missed its aims for CPU and blackout, and four of its cases had never run on a release build.
All times below are from 32 cores of their own, unless they say otherwise. Every guard was on.

## The roofline

A profile of `vm-large --shrink 4`, on four cores of a busy machine, in CPU seconds for each GiB that is not zero:

| | Measured | Floor |
| --- | --- | --- |
| TCP on both hosts, and the streams' own work | 0.93 | 0.73 |
| AES twice | 0.30 | 0.29 |
| Lanes: read, write, and hash twice | 0.52 | 0.42 |
| The two comparisons | 0.45 | 0.31 |
| All else | 0.15 | |
| Sum | 2.35 | 1.75 |

So there was a quarter to gain at most. On 32 cores the same copy costs 3.9, and still 3.7 with only 8 streams. The likely cause is that each batch passes
between a stream's thread and a lane's, which there run on cores that share no cache. That was not shown. The cure would be a stream that reads QEMU's memory itself.

## What was tried

| Change | By itself | Kept |
| --- | --- | --- |
| A comparison's buffer begins with a page | `process_vm_readv` took 0.21 s a GiB into the allocator's buffer, which begins 16 bytes into a page, and 0.12 into this one | Yes |
| It reads 1 MiB at once, not 256 KiB | 0.12 fell to 0.08 | Yes |
| A large VM is compared on up to 5/8 of the cores, not on 8 | Not measured alone. With the two above, both comparisons and the pause take about 0.3 s for 11 GiB. | Yes |
| A scan beside a running guest takes helpers only after 3 ms | Not measured alone. Scans were 0.6% of the profile. | Yes |
| 16, 12 or 8 streams for `vm-large`, not 20 | 2.12, 2.63 and 3.28 s against 2.07 to 2.34; 44, 48 and 42 CPU s against 44 to 46 | No |
| A window of 2 MiB, not 16, to stay in the cache | 2.28 s and 44 CPU s | No |
| That of 1 MiB, with batches of 512 KiB | 2.37 s and 48 CPU s | No |
| Huge pages for QEMU's heap (b5af85ff) | Handoffs of 11.5 to 12.4 ms, against 10.2 to 18.3 with a median of 12.3 | No |
| Zstandard gets 3 streams a core, not 1.7 | `tenants-slow` in 12.4 s, against 13.2. The first copy had filled four fifths of the link. | Yes |
| 9 streams on 12 cores, for any codec | `tenants` in 4.1 s, against 4.4; `tenants-slow` in 11.9 | No: the guests keep 3/8 of the cores |

Those of streams and windows are single runs, in turn on the same VMs. Only constants differed.

At 2 Gb/s the link also idled for 0.4 s between tenants. The benchmark gave its drain a deadline of 30 s, which the controller judges too short to queue a second copy of 2 GiB.
It now uses the default, as its guide says. A drain with a tight deadline still has those gaps, since the controller counts all memory of a copy that is under way.

## Before and after

Shares of the fastest QEMU's figure in the same turn, from 491e545b or d513a602 and then from f5324312. The two builds ran on different days, and the second day was noisier.

| Case | Before | After | Must |
| --- | --- | --- | --- |
| `vm-large`, time | 0.63, 0.63, 0.56 | 0.52, 0.59, 0.56 | 0.7 |
| Its CPU | 0.69, 0.74, 0.71 | 0.69, 0.74, 0.73 | 0.6: missed |
| Its blackout, ms more | 8, 10, 11 | 19, 13, 1 | 5: missed |
| `tenants`, time | 0.88, 0.86 | 0.76, 0.72 | 0.8: not shown. Our own time did not fall, and QEMU's rose. |
| `tenants-slow`, time | 1.19, 1.14 | 0.98 | 1.0, in one run |
| `vms`, time; CPU | 0.69 to 1.06; 0.77 to 0.92 | 0.88; 0.75 | 1.03; 1.0, in one run |
| `vm-huge`, blackout | Not run | 40 ms, in 0.54 of the time | 60 ms, in one run |
| `busy-tenant`, longest waits | Not run | 125 to 259 ms in ten moves, beside booting tenants on other cores | 350 ms |

The faster comparison did not lower the CPU of `vm-large`. Twenty readers probably wait for memory as long as eight slow ones worked. Eight fast ones were not tried.
At 10 Gb/s, LZ4's bytes alone take 3.2 s of the tenants' 3.9, so only fewer bytes would gain much there.

`vms` and `vm-hot` remain about 0.2 and 0.3 s slower than under 0.5.1. The cause was not isolated.

## The blackout

A move of `vm-large` reports 21 to 27 ms, and QEMU's takes 13.5. A trace of system calls gives the steps, and the reports their lengths:

| Step | ms | What is in it | Under QEMU alone |
| --- | --- | --- | --- |
| Stop | 2.7 | The disks' trial flush, while the guest still runs; `stop` | Only the stop counts |
| Last pages | 5.3 | The save of the devices, and three more commands | The destination loads while the source saves |
| Seal | 0.3 | | None |
| Handoff | 14 | The load, go, `cont`, and the news of that on its way back | The load and the start |

- **The load is work, not a wait.** It rebuilds QEMU's map of memory for each device, and two fifths of its CPU time are the kernel's.
- **The unexplained wait** is for QEMU's big lock. Its RCU thread takes that to free the old maps, and then it passes to a vCPU's thread. On a busy machine that thread had no core for 5 ms.
  Only the main thread is raised in a blackout. Raising the others was not tried.
- **QEMU reads its monitor one byte at a time,** with five system calls for each. Commands now leave out empty arguments, and the question for the loaded state no longer delays the handoff.
  Together they are worth under 1 ms by the trace, which is within the noise.

Our figure begins before the guest stops, and ends after it runs again. QEMU's is from `STOP` to `RESUME`. We did not change either ruler.
What remains is the design's price: no device is loaded before the seal, since a final pause can be lifted until then.

## Wrong guesses

- That the scans of the log cost much. They did not, in a large VM's move.
- That page faults in QEMU's heap were the load's cost. They were two fifths of it on a busy machine, and removing them gained nothing on a quiet one.
- That smaller buffers would keep a copy in the cache.
