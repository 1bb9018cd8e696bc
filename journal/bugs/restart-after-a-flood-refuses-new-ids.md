# After many requests and a restart, a guest refuses every new id

**Found by** the model that built the Bloom filters for [older repeats](older-repeat-acts-after-a-restart.md), which caused it.

**How it showed.** After 6,000 reboots or tens of thousands of pauses under callers' own ids, a restarted guest answered `too_old` to nearly every
new one for 12 hours. A name that was used anew all day filled up the same way.

**Cause.** A successor knew older requests only by a filter of a fixed size.

**Fix.** The hosts that keep a guest's stops also keep [an archive](../archives-of-requests.md) of its exact digests. The filter counts only if that is missing.

**Tests.** `after_a_flood_only_repeats_are_refused_through_restarts_moves_power_cuts_and_namesakes`, and
`no_repeat_acts_after_an_archive_that_lags_is_torn_or_is_anothers_or_missing`.

**Cost.** 8 bytes for each such id in the daemon and on five disks, and one append on each for every 64 pauses. A move sends the archive anew. A create under a used
name waits up to 0.5 s for it, and a restart up to 10 s.

**Left.** The filter decides if the guest dies within moments of a move or restart, or if all who have the archive are away or of 0.5.0
(`without_an_archive_of_a_flood_a_successor_takes_only_requests_that_it_can_date_for_12_hours`). The only other answer would let a repeat act.
