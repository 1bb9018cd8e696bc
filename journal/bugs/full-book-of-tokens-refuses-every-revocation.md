# A full book of tokens refused every revocation

**Found by** a tester, which is a model.

**How it showed.** With 1,109 tokens whose labels had control characters, or 2,012 long ones after 9,500 revocations, every `token revoke` and `host revoke` failed for good.
A lost ledger then took no host back.

**Cause.** The book is one value, which is written whole after each 100 changes. Its limits counted items, and a transaction counts bytes.

**Fix.** A revocation has a key of its own, which 0.6.0 reads too. A token's labels have no control characters, and are measured as JSON, so 2,048 records fit.
A stored book that is too large stays as it is, and the changes beside it grow. Each change moves 16 of its revocations to keys. A lost ledger takes back 100 tokens at a time.

A key for each token was weighed. A controller of 0.6.0 would not see those tokens, so both forms would have had to stay.

**Test.** `a_book_that_has_outgrown_a_transaction_takes_every_change_and_comes_back`.

**Cost.** A quote or backslash counts twice in a new token's 128 bytes of labels. A book that is too large writes up to 1 MiB for each change, until its long tokens have ended.
