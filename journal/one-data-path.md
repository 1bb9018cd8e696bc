# One data path: a VM moves as pages

## The problem

QEMU drove a VM's copy, and we [trapped its writes](naming-a-vms-pages.md). So one thread limited the rate, a VM had one try at its last pages, about 4 in 100 moves under pauses
aborted, and the simulator ran none of that code. We took 0.94 to 1.19 of tuned QEMU's time, with twice its blackout.

## The roofline

CPU seconds a GiB on both hosts together, from a spike on twelve Zen 4 cores:

| Read RAM | Write RAM | Hash twice | AES twice | TCP | Sum | Read and hash again, each time | QEMU 10.0 with TLS |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.15 | 0.18 | 0.09 | 0.29 | 0.73 | 1.44 | 0.2 | 4.3 to 4.9 |

The check before the pause reads memory once more, and the [audit](checking-the-write-log.md) again. So the floor is 1.64 with the first and 1.84 with both, or 0.35 to 0.43 of QEMU's.
A blackout cannot be shorter than QEMU's stop, save, load and `cont`, which took the spike 8 to 13 ms, and one scan of the page tables: 0.04 ms a GiB in huge pages, and 1.6 ms on one thread once they are split.

## The design

The engine copies memory by the kernel's log (`userfaultfd` and `PAGEMAP_SCAN`), on the stand-in's rounds. QEMU only saves and loads devices. `PageTracker` has the rules that make that log
sound, without a clock or a thread, so the simulator runs the same code.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who drives the copy? | The engine | Trapping multifd's channels keeps two logs and lifts the cap, but deletes nothing. Shared RAM saves 3% of the roofline, and its first touch cost 1.3 to 2.6 s a GiB. |
| How to wait for direct I/O? | Watch QEMU's threads in `/proc` until the reads have ended that were under way. After 4 ms, go on, and compare those pages once they have. | QMP's empty `transaction` drains the disks with QEMU's big lock held. It halts the VM if a disk hangs, so it needs a flush first, at every reading of the log. Keeping the pages dirty after a failed wait would resend all RAM in each round, if the first wait failed. |
| ROMs, tables, flash and video memory? | They get page numbers after RAM's, from QEMU's own list. Rounds, guards and sums then cover them unchanged. | Hashing them in the pause costs about 4 ms for 20 MiB, by the rates above, and a busy frame buffer would cross there unaccounted. |
| How many scans in the pause? | One, after the save. It protects nothing, so a lifted pause leaves its pages dirty. | One beside the save and one after it would hide about 1.5 ms for a small VM, and add a whole scan for a large one. Not built. |
| Where does QEMU save to? | A pipe | A file in memory killed a QEMU that had a limit on the size of files. A test found that. |
| Who releases shared images? | `blockdev-set-active` on each, after the save, and `cont` takes them back | The save's own `live` releases local images too, whose caches a lifted pause would then drop under the move's reads. It also hides a failure. QEMU's stop hides a failed flush as well, so the supervisor flushes again beside the save. |
| The run state? | It is written into the saved state | The save always says "running", which would lose a panic and a VM that has never run. |
| Local disks in a pause that is lifted? | The side stream ends only with the seal. Each pause sends the rest and asks for a flush. | The old end mark could not be taken back. |
| What does the throttle limit? | The pages that become owed. Each reading of the log sets the share of time. | Counting every write would drive a guest to its least share for a few hundred hot pages, which cost the link nothing more. That is reasoned, not measured. |
| Huge pages after an abort? | An idle thread of QEMU's is made to call `madvise(MADV_COLLAPSE)`, on whole ones that the VM had | `process_madvise` needs a capability that not every host grants. The kernel's own thread mends 16 MiB in 10 s. |
| May a VM go back to a host of 0.5.1? | No. Plans go by its host's release, since the ledger does not know its supervisor's. | |

The flush before a `stop` is as it was. The wait needs none, since it never asks QEMU.

## What was measured

**All of it ran on a shared machine with a load of 60 to 110 on 32 cores,** under emulation, so times are upper bounds and blackouts say little.

`versus_qemu.py --case vm-large --shrink 4`, which is 4 GiB, on 16 cores, in turn. The release build had the check before the pause, but not yet the audit or the two gains below.

| | Seconds | CPU s | Blackout, ms |
| --- | --- | --- | --- |
| QEMU, tuned | 2.66, 2.38, 2.70 | 9.4, 10.6, 10.6 | 10, 10, 9 |
| Stillpoint | 1.70, 1.35, 1.98 | 5.3, 5.0, 5.5 | 37, 34, 53 |
| Share | 0.64, 0.57, 0.73 | 0.56, 0.47, 0.52 | |

That is 1.8 to 2.0 CPU seconds a GiB. The largest part in a profile was the kernel's clearing of the destination's fresh pages.

| Change | Gain by itself |
| --- | --- |
| One lane touches each huge page first, since two that met there each had one cleared | 2,390 samples of clearing fell to 1,891, in one run of six moves each, side by side |
| The saved devices leave out their zeros | Fewer than the 120 kB that each hop copied; its time was not measured |

### On a machine of its own

Release builds of 491e545b and 0.5.1 then ran in turn with QEMU, on 32 cores and with every guard on. [The results](earlier-results.md#linux-vms-beside-qemu) have each run.

| Share of QEMU's | Time | CPU | 0.5.1's time, undisturbed |
| --- | --- | --- | --- |
| `vm-large` | 0.63, 0.63, 0.56 | 0.69, 0.74, 0.71 | 1.28, 1.08 |
| `vms` | 1.06, 0.69, 0.74 | 0.92, 0.77, 0.78 | 0.88, 0.64 |
| `vm-hot` | 0.49, 0.52, 0.46 | 0.86, 0.83, 0.73 | 0.46, 0.45 |

So a large VM moves in about half of 0.5.1's time, for no less CPU: 2.7 to 2.9 seconds a GiB of its size, against a floor of 1.84. Many small VMs and the hot one have become 7 to 20% slower.
Neither gap was profiled. The audit, which now counts in a move's time, and the log's frequent scans are the suspects. QEMU's times for `vms` varied too much to say that we beat it there.

### The blackout: the aim is missed

Twelve moves of 256 MiB, at a raised priority, took 18.5 to 41 ms with a median of 22: 1.3 to stop, 4.5 for the save, the scan and the last pages, 0.5 to seal, and 15 for the handoff.
I had expected the fixed 30 ms to go with the trap. It is mostly on the destination, which has not changed:

- QEMU takes 10 ms to load the devices. In one trace its main thread spent 5 of those in a single wait for another thread, early in the load. [That wait has since been explained](vm-speed.md).
- Six more messages pass between the end of that load and `cont`, and each waits for a core. QEMU alone has none.

A VM of 8 GiB with 7 GiB split into small pages took 17, 21 and 39 ms for its last pages. 32 GiB was not run. At that rate its scan alone would use most of 60 ms. The kernel's shorter loop
for `PAGE_IS_WRITTEN` is 2.6 times as fast, but does not show a discarded huge page on every kernel that we support.

## Wrong guesses

- That the destination could open its lanes before its welcome, as a stand-in's does. A VM's supervisor may be slow then, and the source took that for a dead link.
- That a wait for the side stream needs no reports. A move that stood at its first piece showed no bytes as sent.
