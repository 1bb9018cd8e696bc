# An old ledger disk forgot a lost guest whose name had been used before

**Found by** the tester of the operator's tools, a model.

**How it showed.** A guest was deleted long ago, and a new one of its name was lost after the ledger's disk was copied. On that disk it was `not_found`,
though hosts carried the loss.

**Cause.** A ledger takes back no lost guest whose deletion it may have trimmed, and it told that by the name alone.

**Fix.** It keeps hashes of deleted guests' ids as it does [of their names](../reused-names.md), and both must match.

**Test.** `a_lost_guest_comes_back_although_an_earlier_one_of_its_name_was_deleted_long_ago` in the controller.

**Cost.** Up to 4,096 more keys, as large as those of the names. From about 900,000 deletions on, ever more ids match, and the name alone decides again.
