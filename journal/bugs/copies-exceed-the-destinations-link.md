# Copies to one host each took its whole link

**Found by.** The tester of the core, a model.

**How it showed.** 15 moves to a host with `link` 20Mbit sent 153 Mb/s for 221 ms.

**Cause.** The destination's limit paced each stream alone.

**Fix.** A source has one schedule for each destination whose path is slower than its own link. Copies from different
sources still meet only at the destination, which holds back their confirmations.

**Test.** `limits::copies_to_one_host_keep_to_its_link_together` in `engine/transfer`.
