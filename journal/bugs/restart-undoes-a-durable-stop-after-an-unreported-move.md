# A restart undoes a durable stop after a move that the ledger missed

**Found by** the tester of the core, a model.

**How it showed.** A move ended behind a partition, and the guest was paused on its destination. Both hosts were fenced, and it restarted
running.

**Cause.** The ledger's generation was taken for the last, so the source's neighbours vouched for their old copy.

**Fix.** `Survey::generations` counts a cleared move as made until its destination answers. Restarts, recoveries and `--afresh` all ask it.

**Test.** `stops_are_in_doubt_after_a_cleared_move_until_its_destination_answers`.

**Cost.** More guests come back held after both hosts of a switch-over have died.
