# A move of a guest of 0.2 could miss swapped pages

**Found by** a model's trial of the [checksum](../checksum.md): its first formula missed 230,695 of 22 million swaps.

**Cause.** A guest keeps its formula for life, since users compare its checksums. So every move of an old guest was checked by the weak one.

**Fix.** Its process now keeps the second sum as well, the sealed state carries that, and the destination compares both. Users see the first, as before.

**What stays.** A process of 0.2 or 0.3.0 does not have the second sum, so a move from or to one is checked as before.

**Test.** `a_guest_of_version_1_moves_on_only_without_a_swap_that_its_own_checksum_misses`.

**Cost.** Such a guest hashes each write twice. That was not timed. Older releases skip the new field.
