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
In 81000412 its own host's disk was also failing, and three of five hosts had just rebooted, which may have been enough.
The judge now excuses a guest only if two hosts were wiped since its shutdown, it has no process, and the log has said so since.

## A VM that was booted afresh stayed off

**Found by** the audit's record. After a site's power cut, `guest recover --afresh` beat the VM's return by 0.2 s. The new guest inherited the rollout's shutdown, but the stay ended with the old id.

**Fix.** The stay passes to the successor.

**Test.** The script `a_guest_that_is_booted_afresh_while_it_stays_is_started_under_its_new_id`, which failed before the fix.
