# A newcomer's trial of 0.6

Before the release, a model played a newcomer. It could run a patch night from the manual alone. It tried a night under
kills and freezes, the page in Chromium, typed hardware on Open vSwitch with hooks that failed or hung, and a slow
destination. No data was lost.

The fixes change only what is shown, and no plan or decision.

| Finding | Outcome |
| --- | --- |
| A patch broke the hook's `activate`, and the canary raised `vm_unplugged`. The report and the page showed no incident. | Both list the problems that any host raised during the night, and trouble with power switches. `shutdown_due` is left out, since patches reboot. The exit code still says only whether all hosts are done and no guest was lost. |
| Its twins, found in the code: `write_log_missed` and `second_machine` were never logged. | They are now, and each `host_problem` has its code as `subject`. `second_copy` and `too_old` do not come from a write of the host's record, and are a known issue. |
| `drain show` said 3.8 s when a minute remained, on a path that it had measured as slow. | The time is unknown while a drain uses such a path. An estimate from measured rates was not tried: they lapse after as little as 10 s, so it would jump. |
| Only one of a source's two slow paths was named. | Both are. |
| A slow host's name vanished while copies still crawled to it. | A known issue. The likely cause is the end of its probation, which plans also use. |
| `rollout retry` suggested a command without the required `--before`. | All such hints come from one function. |
| `--vcpus 1` was refused with "a guest has 2 to 64 vCPUs". | It says "a stand-in". |
| A failed `cleanup` raises no problem. A dead runner's host shows plain `patching`. | Known issues. |
| The manual was wrong or silent on seven points: other QEMUs on one machine, what a canary proves, a hook's taps, `STILLPOINT_GENERATION`, the timeline's green, the names of slow causes, and `rollout report` without an id. | Corrected. |
