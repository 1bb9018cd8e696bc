# A node without the new keys refused good tokens for good

**Found** by the tester of clients, a model. A controller that `keys rotate` had left out answered a new token with 401. The
job stopped renewing, and its hold lapsed.

**Cause.** Every unknown key passed for that of another cluster.

**Fix.** Tokens of later keys name their cluster. A node answers one of its own cluster, whose keys it has never had, with
`unreachable`. That needs no ledger, so it holds for a host that is cut off. A forged claim gains only another refusal.

**Test.** `a_node_whose_keys_are_behind_refuses_no_good_token_for_good` in `testing/system/setup/left_out.rs`.

**Cost.** Such tokens are about 40 bytes longer.
