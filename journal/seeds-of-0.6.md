# The campaigns of seeds, and the fault table with stand-ins, for 0.6.0

The machine was overloaded throughout, so the campaigns are smaller than planned. A plain seed costs 0.13 s of CPU in a release build, and one with a rollout 0.25.

| Build | Seeds | From | Failed |
| --- | --- | --- | --- |
| 6ad8be92 | 20,000 plain | 73,000,000 | 0 |
| | 7,129 rollouts | | 20, which ended the run |
| | 2,000 with fencing | | 4 |
| | 1,500 with local disks; 1,000 with devices | | 0; 0 |
| d11ef5e9, with the operator's remedies below | 30,000 rollouts | 94,000,000 | [9](bugs/rollout-seeds-with-vms-that-stay.md) |
| | 4,000 with local disks | | 0 |
| | 2,000 with devices | | 1 |

In those rollouts the operator gave the word that a host is off 32 times, ended a doubt 24 times, and deleted a VM in doubt 206 times.

## Rollouts

[Ten of the twenty](bugs/rollout-seeds-with-vms-that-stay.md) concerned a VM's own fate. The others:

| Seeds | Failure | Wrong | Verdict |
| --- | --- | --- | --- |
| 73001078, 73001514, 73002473 | P7: a guest during the patch | The product | [A retry started a VM](bugs/retry-starts-a-vm-on-a-failed-host.md) whose permission had been withdrawn. They pass with that fix. |
| 73000030, 73002899, 73002933, 73003030, 73004546 | Never ended | The simulated operator | Another host died before it had answered a restarted ledger, and was retired. It may have had any guest, so the VM's return waits for `--powered-off`, and an event says so. The operator never gave that word. It now does, and only after that event. |
| 73001308, 73004350 | Never ended | The simulated operator | The VM had been booted afresh, and the operator unpinned its old id. |

The operator also resumes a hold of doubt now, and deletes a VM that is lost with two or more disks. Both happen only after a rollout has been blocked for 20 s.
A better product would not doubt a VM that it has seen alive since that retirement. That changes the rules of recovery, and so needs their model first.

One correction went too far. The simulated machine ended a pending shutdown at a restart for every guest, as only a VM does, and four tests with fencing then failed. It now does so for tenants' guests alone.

## Fencing: the checker is wrong, and is not fixed

The judges of processes passed all four. The history checker, which sees only what clients saw, failed them.

- **73000329, 73000360, 73001123:** "started again, though no machine died". Each guest's host did lose power. The guest had just moved there, or the ledger had forgotten the move, and the history seems not to place it there.
- **73000996:** "a hold that was never sent". The guest was created paused, and its host died before the answer, which therefore said `lost` and showed no holds. It came back with its creator's hold, as it should.

Excusing these would weaken the checker for every run in which a ledger forgets. The simulator should tell it where each copy arrived instead.

## Devices: seed 94001843 is open

The destination's checksum differed from the source's, so the move aborted, and the next one succeeded. The seed fails on 6ad8be92 too. The page stream had been reset 12 ms earlier.
The likely cause, from reading alone: a lane of the lost link reads a page after the new link has. `PageTracker` then takes that content for sent, and names no discard or late disk write of the page.
The tracker's sum covers the stale read too, which is why the destination notices.

## The fault table with stand-ins

It wants an idle machine. Three runs of its 1,254 cases on the embedded ledger were started at loads of 180 to 340, and were stopped after 4, 13 and 53 failures. The last two ran at a raised priority.
Every failure was of time: a move that aborted before its fault or overran after it, an outcome up to 2.2 s late, or a stall of 0.7 s. The table on etcd was not run.

On 32e563cf and an idle machine, one run passed all 1,254 cases in 245 s. The longest stall that no allowance covers was 531 ms.

One amplifier is the product's. Hosts get a quarter of the margin, here 100 ms, to answer before the deadline. If the living one misses that, the next round waits 2 s for the silent one too.
