# Rollout seeds that failed over VMs that stay

The first long campaign with tenants failed 20 of 7,129 rollouts from 73,000,000, and 6 of 1,500 from 81,000,000. These are the ones about a VM's own fate.

| Seeds | Failure | Wrong | Verdict |
| --- | --- | --- | --- |
| 73000145, 73001410, 73002755, 73006595, 81001172, 81001406 | P8: started again | The simulated machine | The guest died with its shutdown pending. A real VM then comes back off, by a rule in `machines/qemu` that the simulated one lacked. The judge is unchanged. |
| 73002660 | P8: started again | The judge | An operator recovered a saved copy. That is judged as any guest's recovery now. |
| 73005220, 73007131 | P8: its owner wants it off | The judge | The guest ignored its owner's shutdown, which was given up after 60 s. It then ran, so the rollout owed it a start. |
| 73001652 | P4: other stops after a move | The judge | It obeyed a shutdown that its owner had called off, in mid-move. It boots when the move ends, so its `power_off` hold becomes a `reboot` hold. Only that swap is allowed. |
| 73006166, 73006946, 81000074, 81000412 | Left shut down | A known limit | See below. |

**The limit.** The copies of a guest's stops outlast one old disk. In each of those seeds, two or more hosts went back to old disks after the shutdown. Nobody could then vouch that the guest was off, so it stayed lost, and the log named it.
That verdict was too quick for 73006946 and 81000412, where one host still knew that the guest was off: see the next table.
The judge now excuses a guest only if two hosts were wiped since its shutdown, it has no process, and the log has said so since.

## The product's bugs

With those out of the way, 8 of 3,000 from 73,007,132 failed. In three the simulated operator did not do as a blocker advised. The others:

| Seeds | Cause | Fix |
| --- | --- | --- |
| 73007424, 73008068 | No disk was lost. Hosts that keep the VM's stops rebooted within seconds of its own, one with a copy that was marked as busy. A stop that such a copy lacks may have ended, so the power-off was dropped, and a VM that never restarts stayed lost. | Its host has refused every start, so the power-off of a locked VM stands. It comes back, is started, and is held by doubt until somebody resumes it, since its owner may have stopped it meanwhile. |
| 73008037, 73008131 | The rollout waited for an owner's shutdown that the guest ignored, for up to six minutes, as `running` and with no blocker. | That guest blocks its host by name. |
| 73007980 | A lost ledger got back the order that remembered a skip, but not the turn that it had changed. The repeat was acknowledged, and the host was patched. | A repeat acts if the turn shows no retry or skip. After an earlier retry of that host it cannot tell, and does nothing. |

Counting the votes of undoubted disks beside a doubted one would spare 73007424 its hold. That changes P4 for every guest, and was not tried.

**Tests.** Seeds 73007424 and 73007980, and the script `a_guest_that_ignores_its_owners_shutdown_blocks_its_host_by_name`.

## The next campaigns

| Seeds | Wrong | Verdict |
| --- | --- | --- |
| 94007473, 94008169, 94020318 | The product | A soak never begins. Notice goes to the first hosts in the queue, and the only host with guests for the canary is further back, so it waits for ever. |
| 94015216, 94019814, 94023407 | The product | Every host was a canary or is gone, and a VM has not come back. The rollout names that blocker, but says `running`, for a soak that nobody waits for. |
| 73011479 | The simulated operator | An owner's VM came back off only after the rules were lifted, and nobody started it for the final check. |
| 94007505 | The simulated operator | A VM waited for the word that a retired host was off. The operator gave that only while the rollout was blocked. |
| 73014052 | Open: a known limit | The host lost power just as the VM powered off, before it was locked, and its three neighbours did within 0.7 s. The VM stays lost, and is named. The seed still fails. |
| 94009185 | Not judged | A move held its guest for 1.27 s between a seal and its reopening, among reset links. |

Two changes make the first six seeds pass. No long campaign has run with them.
`guests_to_tell` keeps only the hosts that `Soaking::wants` while it wants donors, and `blockers` lets a soak count as progress only if `count.waiting > 0`.

**Tests.** Seeds 94008169 and 94019814, which failed before. 73014052 is expected to fail. A seventh silent standstill, 94027124, was not read.

## A VM that was booted afresh stayed off

**Found by** the audit's record. After a site's power cut, `guest recover --afresh` beat the VM's return by 0.2 s. The new guest inherited the rollout's shutdown, but the stay ended with the old id.

**Fix.** The stay passes to the successor.

**Test.** The script `a_guest_that_is_booted_afresh_while_it_stays_is_started_under_its_new_id`, which failed before the fix.
