# Tokens cost each etcd member gigabytes

**Found** by the tester of stress, a model. After 2,048 tokens and 300 revocations, each member held about 900 MiB.

**Cause.** Each change rewrote the whole book of tokens, and a member keeps its last 100,000 writes in memory.

**Fix.** Once the book has over 100 entries, changes go into a second, small record. Every hundredth writes the book whole,
and deletes that record. Each write is conditional on both keys.

A controller of 0.3.0 reads only the book. So while one is listed, every change is written whole, and the next beat of a new
one writes what is pending. If all controllers go back to 0.3.0 at once, the ledger lacks up to 100 changes until their
`revoked` files and the hosts give those back.

**Test.** `a_change_of_a_full_book_writes_little` in the controller.

**Cost.** A new key, `token-changes`, a new field in a controller's own record, and a second copy of the book in its memory.

**Rejected.** A key for each token leaves nothing that 0.3.0 can read.
