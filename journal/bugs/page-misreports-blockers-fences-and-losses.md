# The page misreported blockers, fences and losses

**Found by** a model that used the page of 0.5.1 in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "No drain or rollout is blocked", beside a pinned guest | It read only rollouts whose state was `blocked`. | It reads all unfinished ones, in one call. |
| An older night halted unseen. | It showed the night that had begun last. | It shows the one with the latest news. Each link has its night's state, and a halt is among the blockers. |
| A fenced host was "silent", also in `drain show`. | Both states had one sentence. | They have their own. Retired hosts are counted, and counts open to names. |
| "6 guests lost" named four that ran. | A loss had no later state. | `now` says `lost`, `restarted` or `deleted`. The drain still fails, since those guests lost their memory. |
| "It is to be restarted", for a pinned guest of a dead host | Every reason waited 30 s to become an event. | Having no place is told at once. The page promises nothing before that. |

**Cost.** The page reads each unfinished rollout's hosts every second, as it does each drain's.

**Tests.** Five steps of `wire/server/checks/page-troubles.cjs`.
