# The promises, checked for 0.5

A model that wrote none of the code recorded what clients sent and got back while nodes failed, and judged the record. It found six bugs.
Five are fixed, and their drills pass on bf9b8904. The sixth delays restarts, and is open. Its scripts are not in the repository.

## Method

- **Recorded runs.** Six kinds of lab, of 4 to 8 hosts, on both ledgers, with stand-ins and emulated VMs. Clients pause, suspend, shut down, change, start, move and recover guests, and type on consoles.
  Others run drains with last resorts, rollouts with a canary and `replace_failed`, rebalances and `host check`. A patch really cuts its host's power.
- **Faults,** two at a time, mostly aimed at a step of a move: kills, freezes, power cuts, dead QEMUs, old and empty disks, one-way cuts, loss, resets, one controller cut off from etcd, and all controllers killed.
  Each host has an ext4 and a boot id of its own, so a power cut takes what was not synced. The real `fence_ipmilan` calls a switch that records each cut.
- **Evidence beside the replies:** the vCPUs' own record, `/proc`, the names of local disks, and each VM's own check of its memory and disks.
- **92 drills** stage crossings that chance seldom reaches.
- **28 forgeries** doctor a record, each against one rule. All were caught on a record of the last build. Another of its records had no change of a VM to doctor.

| | All 42 runs, on three builds | The six on bf9b8904 |
| --- | --- | --- |
| Calls | 603,013 | 75,104 |
| Moves; commits of VMs; those with local disks | 7,795; 1,717; 766 | 798; 171; 75 |
| Commits of VMs after a lost link; after a throttle | 136; 112 | 15; 14 |
| Commits across a restart of all controllers | 144 | 16 |
| Faults; power cuts, with the patches' | 1,666; 640 | 199; 78 |
| Guests restarted or recovered | 332 | 36 |
| Cuts by the fence agent | 7 | 0, and one in a drill |

An earlier checker, of 81 rules that also cover repeats, deletions, cordons and tokens, passed on bf9b8904 with 10,935 calls, 123 moves and 32 faults.

## Verdicts on bf9b8904

| [Promise](../docs/guarantees.md) | Evidence | Verdict |
| --- | --- | --- |
| P1. A pause is answered in 2 s, and holds | 9,554 answers, 8,248 holds | Kept |
| P2. A move ends by its deadline, and truly | 784 moves | Kept. Six had no outcome, under the stated exceptions. |
| P3. One copy executes, and no write is lost | 475 hand-overs, 601 checksums, 3,438 reports by VMs | Kept |
| P4. No move or restart undoes a stop | 483 suspensions and shutdowns; 38 stops across a death | Kept |
| P5. A crash starts no guest twice | 36 restarts; 10 drills with a forgetful ledger or a late switch | Kept |
| P6. A move costs no guest that could be kept | 13 losses, each explained; all 54 guests ran in the end | Kept |
| P7. A safe host is empty | 129 looks | Kept |
| P8. Cuts, restarts and longer blackouts need permission | 32 restarts, 37 last resorts, 6 living hosts spared; 4 drills of cuts | Kept |
| A rollout keeps its limit and canary, and hands a host out once | 1,763 looks, 60 hosts | Kept |
| A forced shutdown stops a guest; a VM's change lasts | 258; 3, and 5 drills | Kept |
| A console types and shows each line once | 683 lines | Kept |
| A restart waits only for hosts that may have had the guest | 3 drills | **Broken** |

## Finds

| Find | State |
| --- | --- |
| A host came back with an old disk, and a VM was restarted from its stale local disk. The VM found over 2,600 wrong blocks. | Fixed in 4e4c80df |
| After a power cut and an old ledger, a changed VM ran with its former memory, and a disk that had been taken from it. | Fixed in efef8107 |
| While a stopped VM's host was off, a new VM could take its shared disk. | Fixed in efef8107 |
| A starting daemon accepted a pause, and answered only after probing QEMU: in up to 2.3 s. | Fixed in 7d26e208 |
| `host check` left its VM running, unnamed, if the controller was away for a few seconds. | Fixed in 2c7ef90a |
| After the ledger restarts, a restart needs all hosts at once, even those that have answered since. During a rollout with faults, one guest was down for 58 s. | Open |

The test guest also reported false errors at its power button, which 9a15bfa2 fixed. A `migration_aborted` event can still lack its reason after an outage,
and `host check` left a file in the VMs' folder for each pair of hosts.

The three worst finds came from drills. The random runs never put back an old folder of local disks.

## Where the checker was wrong

| It took for a breach | Correction |
| --- | --- |
| The test guest's errors as Linux took its disks away | Its checker is ended first. Any error still fails. |
| A hold that had passed to a guest that was booted afresh, whose new client ended it | Such a guest may begin with stops, and the old client's resume may fail. |
| A recovery's hold of doubt, in place of a durable stop whose keepers had all rebooted | It stands in for the stop, only after a death. No vCPU may step, as before. |
| Console output that nobody had read when the host died or the run ended | The client reads once more at the end. After a death, the answer must say `skipped`. |
| The file that `host check` keeps for a pair of hosts | Allowed. Its VMs and local disks are not. |
| In the earlier checker: a repeat's new `durable`; a repeated resume or wake that reached a successor; a late outcome with both hosts silent | Allowed; the last until 5 s after one returns. |

It also passed runs in which starved VMs had never finished booting. A forgery that was not caught showed that. Each VM must now have checked itself under the faults.

## What this does not show

The machine had a load of 35 to 230 on 32 cores, and many drains asked for blackouts of 5 or 20 ms. So a blackout was only held to its limit *or* `overran`, which 88 of the last 798 moves reported.
Ten times in the last runs, a guest came back held or stopped when no client wanted that, and needed a command. That errs on the safe side, and did not happen in two drills with one death in a rollout.
Nothing ran under KVM, on real switches or on shared storage that can fail. Disk backups and key rotation were left out.
