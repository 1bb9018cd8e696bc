# A rotation broke fetches from a host that it left out

**Found** by the tester of clients, a model. Each fetch through a controller got 401.

**Cause.** The controller signed its token for that host with the newest key.

**Fix.** It uses the oldest key that it trusts.

**Test.** `snapshots_are_fetched_from_a_host_that_cannot_store_new_keys` in `testing/system/setup/left_out.rs`.

**Cost.** None known. Only the choice of key changed.
