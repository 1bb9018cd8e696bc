# Open: a later source of 0.3.0 lets the last copy be ended

**Found by** the tester of this round's fixes, a model.

**How it shows.** As [a death in a later move](bug-death-in-a-later-move-ends-the-last-copy.md), with 0.3.0 on the host that the guest died on. The upgraded first source ends its whole copy.

**Cause.** Not traced. Presumably that host says that the guest ran, and not that it has died, which is the fault that was mended in this release.

No fix was tried, and no test shows it.
