# A commit's event moved in the log

**Found by** the tester who checked a record of requests, a model.

**How it showed.** A move ended `committed` and `saved`, and its request was repeated. Its event moved to the log's end, so a
follower got it twice, and a false `gap`.

**Cause.** The repeat wrote the settled record by itself, and did not keep the revision that is its place in the log.

**Fix.** It goes through `amend`, as every other change of an attempt does.

**Test.** `the_repeat_of_a_settled_move_leaves_its_place_in_the_log`.

**Cost.** None known. No field or refusal is new.
