# A keeper that died after saving was retired without the flag

**Found by** the tester of moves, a model.

**How it showed.** A destination saves a guest, reports that, and falls silent before its next audit. It was listed without `last_copies`, and `host retire` gave the copy up unasked.

**Cause.** A host's last copies were looked for among the lost guests that are recorded on it. Until the audit, such a guest is recorded on its source.

**Fix.** The view indexes lost guests by the host of their saved copy. The list, the retirement, the passing on of the name and the check for a file that has gone all use that.

**Test.** `a_keeper_that_falls_silent_as_soon_as_it_has_saved_is_listed_with_its_copy`.
