# The promises, checked for 0.6

A model that wrote none of the engine, and read none of its Rust, recorded what clients sent and got back while nodes failed.
No record shows a lost write, a VM that ran twice or under a hold, a boot without cause, or a guest on a host that was called safe.
It found three bugs, which have fixes, and reached one known bug, which is open.

## The problem

The [audit](../testing/audit/README.md) stormed only stand-ins. What is new in 0.6 is most likely to lose a real VM: the engine's own copy of
RAM, late seals with local disks, takeovers from libvirt, and pinned VMs in a rollout. So it gained `--vms`, and this time the rules are in the repository.

Each host has its own libvirt and its own processes, since with a shared one every host would see every other's QEMUs as foreign.
The guest is the test Linux and not the audit's boot sector, since a client over TCP sees the same guest under either manager.
Its count of boots, with counters that must only rise, stands for the boot id.

## The promises

| Promise | With stand-ins | With VMs |
| --- | --- | --- |
| P1: a pause is answered in 2 s, and holds | Times, steps and checksums | Times; the VM answers no client |
| P2: a migration ends by its deadline, with a true outcome | Yes | Yes, but for `blackout_ms` |
| P3: one copy executes, and no write is lost | The vCPUs' record, and checksums | CPU time of vCPUs; the guest's check of memory and flushed writes; `comparison` |
| P4: moves and recoveries keep the run state | Yes | Pauses and shutdowns, across moves, managers and a site's power cut |
| P5: a crash starts no guest twice | Yes | As for P3 |
| P6: a move costs no guest that could have been kept | The handoff's table | The death of a spare copy causes no boot |
| P7: a safe host stays empty | Drains and cordons | Drains, and hosts under a patch, with a pinned VM that stays |
| P8: drastic steps need permission | Restarts only | No boot or stop without cause; a pinned VM without permission is never shut down |
| P9: a takeover or a return leaves one owner | | The list of guests and four libvirts; the answer names the owner |
| Absence, deletion, repeats, stamps, late calls, tokens | Yes | `lost` has a cause |

Not checked: fencing, lost disks with VMs, the loss of unsynced bytes, KVM, UEFI, failed patches, and that a pinned VM's power is never cut.

## The runs

All used debug builds on six cores of a machine whose load was 130 to 340, so many moves aborted for time.
Each run with VMs had one power cut of the whole site, and its calls include the guests' own clients, about two thirds.

| Build | Guests | Ledger | Seed | Storm | Calls | Moves | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6ad8be92 | Stand-ins | Embedded | 6101 | 300 s | 50,364 | 296 | 150 | Passes, once a rule was corrected (a) |
| 6ad8be92 | Stand-ins | etcd | 6102 | 300 s | 36,805 | 150 | 114 | Fails: 4 of 4,523 pauses took over 2 s |
| 6ad8be92 | VMs | Embedded | 2 | 150 s | 23,775 | 48 | 54 | Fails: bug 1 |
| 6ad8be92 | VMs | etcd | 3 | 150 s | 10,816 | 62 | 49 | Passes, once a rule was corrected (b) |
| 6ad8be92 | VMs | Embedded | 4 | 180 s | 14,506 | 91 | 97 | Fails: bug 3 |
| 6ad8be92 | VMs | etcd | 5 | 200 s | 14,058 | 84 | 81 | Fails, probably by the watcher's mistake (c) |
| 6ad8be92 | VMs | Embedded | 6 | 150 s | 11,393 | 56 | 69 | Passes, once a rule was corrected (d) |
| 6ad8be92 | VMs | etcd | 7 | 200 s | 14,643 | 83 | 90 | Passes |
| 6ad8be92 | VMs | Embedded | 8 | 240 s | 18,983 | 120 | 114 | Fails: bug 3 |
| c6a13bb5 | VMs | etcd | 11 | 200 s | 14,402 | 91 | 99 | Passes |
| c6a13bb5 | VMs | Embedded | 12 | 200 s | 28,137 | 78 | 89 | Fails: the audit left a host frozen (e) |
| c6a13bb5 | VMs | Embedded | 12 | 200 s | 40,397 | 111 | 110 | Fails: bug 4 |
| c6a13bb5 | Stand-ins | etcd | 6103 | 60 s | 33,690 | 252 | 90 | Passes |

Of the 824 moves of VMs, 514 committed and 512 had local disks. In 26 of those a final pause was taken back and tried again.
There were 95 imports and 95 exports by their own calls, 68 recoveries by hand, and 39 patches, 16 of them under a pinned VM.
540 faults struck at a step. Each of the eight new rules has forgeries, 13 in all, and every run caught them all.

## What broke

1. **A pinned VM was left off.** A rollout had pressed its button when the site lost power. `guest recover --afresh` then beat the
   unasked restart, and the intent to start did not follow the new id. It was seen once, and no script won that race. fdca8ddf fixes it.
2. **`host recover` said "still lost"** of a VM that had just come back by itself. Those scripts found it. 950515c8 fixes it, and the script then passed.
3. **[The repeat of an export said "deleted"](bugs/repeat-of-an-export-says-deleted.md)** while libvirt ran the VM, if the daemon had been killed in the last two steps. Its fix came after these runs.
4. **A barred definition stayed in libvirt,** since libvirtd died as a takeover ended and the daemon restarted 1.3 s later. That is a
   [known issue](../docs/known-issues.md), and the rule has no excuse for it. The domain stayed shut off through that host's reboots.
   The audit's owner would not recover a VM with two owners after the site's power cut, so it now undefines such a domain once the breach is recorded.

The four slow pauses went through one host within 3 s, and its log says that it lost 88% of its time. P1 excepts a daemon that gets no CPU, but the rule does not.

## The audit's own mistakes

- (a) The rule on `lost` lacked a documented case: a create whose host is retired before its answer. Another model checked that change.
- (b) A stopped VM has a QEMU for a moment as it comes back after its host's reboot. The rule now asks that it is `stopped` and answers no client.
- (c) Any CPU time of a vCPU's thread counted as execution, and a destination's QEMU had some in four samples as it started. That record has no amounts.
  In the next run, the idler of two copies had under 2 ms in 1,583 of 1,585 samples, and a running one mostly 16 to 65 ms. The watcher now wants over 2 ms.
- (d) libvirt started its own shut-off domain when a patch rebooted the host. Stillpoint promises nothing about that.
- (e) A process never showed as stopped, and the audit gave up without thawing the others. The first guess, a child stopped before its exec, did not cure it.
  The audit now waits 0.5 s and goes on.

A takeover waits at no step for the lab, so the first two runs aimed no fault at one. The audit now strikes just after the host has logged a step.

## The repeat after the last fix

Four audits ran side by side on 32e563cf, with seeds 7863 to 7866: on each ledger, 40 s of stand-ins and 200 s with `--vms`. They recorded 85,594 calls, 646 migrations and 397 faults, and all 265 verdicts passed.
