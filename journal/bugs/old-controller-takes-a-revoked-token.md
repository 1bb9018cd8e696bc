# A stalled controller of 0.3.0 took a revoked token

**Found by** the tester of etcd and tokens, a model.

**How it showed.** It was stopped for 5 s, and a token was revoked meanwhile. When it went on, it gave that token a new one.

**Cause.** It had lost its place among the controllers, so the revocation went to the record of changes, which it does not read.

**Fix.** The ledger notes the address of each such controller, and the book is written whole until one of this release has that address.

**Test.** `a_controller_that_reads_only_the_whole_book_misses_nothing`.

**Cost.** If such a controller is removed and never upgraded, a large book is always written whole.

What served only daemons of 0.3.0 has since been removed, with its tests.
