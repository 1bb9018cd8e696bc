# The fault table with real VMs, for 0.6.0

**It has not passed in full.** 354 cases ran, each once, all with a `running` guest, and 321 passed. No VM found a wrong page or block, and none ran twice.

The build was a development one of 6ad8be92 with the changes up to cea41af2, which [take back a late seal of local disks](late-seals.md#local-disks). VMs were emulated, on the embedded ledger.
Four to seven labs ran at once, on six to twelve cores that compilers and other labs shared. The table needs an idle machine, and had none: the load was 100 to 350 on 32 cores.

| Step | `--disk local --node source,destination --deadline 20s` | `--machine qemu --node source,destination,ledger` |
| --- | --- | --- |
| `copying` | 29 of 29 | Begun twice, and ended for the load with no result |
| `final_pause` | 29 of 29 | **16 of 36** |
| `sealed` | 29 of 29 | 36 of 36 |
| `verified` | 29 of 29 | **35 of 36** |
| `given` | 29 of 29 | **32 of 36** |
| `committed` | **27 of 29** | **30 of 36** |
| Passed | 172 of 174 | 149 of 180 |
| Of those: kept, saved, lost | 149, 12, 11 | 135, 11, 3 |
| Longest stall that no allowance covers | 752 ms | 717 ms |

**Not run:** pairs of faults, `--disk clone`, etcd, and the states `paused`, `suspended` and `stormed`.

## The 33 that failed

| Cases | What happened | Cause |
| --- | --- | --- |
| 2: `committed`, `fill_folder` and `fail_folder` | The VM ended under a `disk_error` hold. | The table was wrong; see below. |
| 1: `verified`, source `power_off` | The recovered guest's count of steps was 28 behind its source's. | The source's record shows a stop of 219 ms, and then a run of 27 ms before the cut. So it had taken the guest back, and the copy was rightly saved and not run. The table notices that only after a hold of its own of 150 ms, and this one took 77. It is unchanged. |
| 1: `final_pause`, destination `partition` | The guest was kept, but its next move gave up after seven final pauses. | Each overran 300 ms, at about the highest load. |
| 16 | The move aborted before its step, so the fault was never played. | The deadline of 4 s leaves 2.9 s to reach the last final pause. The ten of `given` and `committed` all ended within 0.15 s of that, and the reasons of the other six name the deadline. |
| 10 | The VM had not booted after 30 s. | All were in the four minutes of the highest load. Nothing more is known, and no other build ran beside them. |
| 3 | The lab could not start. | Its program was replaced during the run, by mistake. |

## A VM that arrives in a failing folder

At `committed` the disk has its name, so the VM runs on the destination. Its next flush fails, and it waits under a `disk_error` hold, as the manual says. The table called that a hold left behind.
It now resumes the VM once the folder is mended, in those cases only, and then makes all its usual checks.

With that, `fill_folder` and `freeze_folder` passed. `fail_folder` was tried twice at the highest load, and never met its fault: once the VM did not boot in time, and once four final pauses overran.
