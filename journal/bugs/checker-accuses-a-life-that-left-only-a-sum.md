# The checker accuses a restart after a life that has left only a checksum

**Found by** the simulator, at seed 43 with `--fenced`. It was never released.

**How it showed.** A guest restarted, gave one checksum, lost power and restarted again. The checker saw no death before the second restart.

**Cause.** It looks for a death on the host where the earlier life was last seen, and a checksum names none.

**Fix.** Such a life counts as one that nobody has seen, so a death must lie between the lives before and after it.

**Test.** `a_life_that_has_left_only_a_sum_neither_needs_nor_replaces_a_death`.

**Left.** A second reader, a model, found that the fix excuses too much. If the last life has left only a checksum, its restart needs no death, as it did before.
The marked test is `a_last_life_that_has_left_only_a_sum_follows_a_death`. The cure is to judge each life against the last one before it that names a host.
That needs a run of the simulator's campaigns, which can make such histories, and it has not been tried.
