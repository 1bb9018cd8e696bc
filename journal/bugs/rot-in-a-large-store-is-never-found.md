# A value that rotted in a large store was never found

Known since [the hash was limited to 16 MiB](../etcd-supervisor.md), and shown by a model with a test. One member of a larger store served a changed
value for good, to any controller that read the ledger from it.

**Cause.** etcd has no checksum for a stored value, and takes no write while it hashes a whole store.

**Fix.** At each of its checks a supervisor reads about 1,024 keys from all members at one revision. If a majority agrees on another page than its own,
it rejoins and casts doubt, as for any other store. etcd walks its index over a whole range, whatever the limit, so each read keeps to the prefix that
the last page shared, and widens it when that is used up.

**Test.** `supervisor::a_value_that_rots_in_a_store_too_large_to_hash_is_found` in `engine/etcd`, and one of the walk in `member/scrub.rs`.

**Cost.** In a large store each member serves one more read for each member every 5 s, and a few long walks of its index in a pass. That was not measured at
40,000 hosts. A pass there takes about an hour, and begins anew when etcd restarts.

Until then, [checksums](../ledger-checksums.md) keep a controller from reading the value.
