# A restart never came with only one destination

The tester of these fixes, a model, found this. A VM with a limit of 2 ms blocked the drain of a cluster of two hosts.

**Cause.** The new rule on overruns asked for two destinations.

**Withdrawn.** Six overruns in a row then allowed the restart too. But that [rebooted guests for their hosts' stalls](repeated-stalls-restart-a-guest.md).
Such a drain is now blocked on purpose, and its blocker says to raise the limit.

**Cost.** That blocked drain, until the limit is raised.
