# A snapshot that was lost with its disk was said to be deleted

**Found by** the audit, in CI. With 14 clients that take snapshots instead of 2, its storm showed it in one run of six.

**How it showed.** A host took a snapshot and told the guest, and then was killed and lost its disk before it had answered. The repeat got `too_late`:
"deleted or called off". Nobody had done either, and the audit's rule failed.

**Cause.** The guest knows that the request was served, and no file is left. It cannot know whether the answer arrived. A second snapshot would be a second
act for a caller that did hear, so [the refusal is right](../snapshot-repeats.md). But its words and the manual named only two of three causes. The audit's rule
excused a lost disk only if it had seen the request succeed, so it failed by chance.

**Fix.** The refusal and the manual name the lost disk. The rule now also asks of each try with an unknown outcome whether a host that may have served it lost its
disk between that try and the refusal. Without such a fault it fails as before.
A checker, a model, forged 437 false refusals from three storms. The first version excused 61 of them, since it counted earlier faults and later hosts. Its own, which is the one kept, excuses 7.

**Tests.** `the_repeat_of_a_snapshot_whose_disk_was_lost_takes_no_other_and_says_why`, in the simulator, fails without the fix. The audit's forgery
"an unanswered snapshot too late" shows that a lost answer alone is no excuse.
