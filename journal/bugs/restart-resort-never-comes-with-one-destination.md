# A restart never came with only one destination

The tester of these fixes, a model, found this. A VM with a limit of 2 ms blocked the drain of a cluster of two hosts.

**Cause.** The new rule on overruns asked for two destinations.

**Fix.** Six in a row do too.

**Test.** `a_limit_that_is_always_missed_brings_a_restart_even_with_one_destination`.
