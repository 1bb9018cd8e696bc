# The live page misled in a troubled night

**Found by** a model that tried the page in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Fenced hosts counted as up, and had no figure. | [The census](fenced-host-is-counted-as-up.md) | It shows both figures. |
| A blocked rollout read "started", beside "Nothing blocks a drain". | The page read no rollout's record. | It reads the blocked ones, and lists their blockers. |
| A click on a guest replaced the open night by the newest. | Each link replaced the whole address. | A link changes only its own part. |
| A repaired host still counted as failed. | The page counted `patch_failed` events. | It subtracts the night's repairs. |
| Three blocked guests read "c1 on host-1, and 2 more". | A reason named one guest. | It names ten, and says on how many hosts the rest are. |
| A finished drain vanished while another was blocked. | An ended drain was shown only if none ran. | It stays while it has a cordon. |
| A confined token left a grey page with no form. | Only `unauthorized` brought the form back. | So does `forbidden`. |
| A lost guest had no explanation. | None was written. | It gives the host's state, the saved copy, and what the guest waits for. |
| A night's figures were 10 s old under "live". | They were read every 10 s. | They are read each second until the night ends, and turn grey when old. |

**Test.** `wire/server/checks/page-troubles.cjs` has a step for each.

**Cost.** An open page asks for a running night's report ten times as often.
