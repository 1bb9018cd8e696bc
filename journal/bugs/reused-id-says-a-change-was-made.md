# A used request id said that another change was made

**Found by** the tester of the clients, a model.

**How it showed.** Under a used `--request-id`, a different `guest set`, `host set` or `rack set` exited 0 and was not made.
`token create --ttl 1h` exited 0 with a token that never expires.

**Cause.** A record kept only hashes of the ids that it had served. A token's repeat was compared by name and scope.

**Fix.** A hash of each change is kept beside that of its id, in the record and later in the receipt. Another change is refused as `invalid`.
The ids' hashes are as before, so every release recognises every other's repeats. A change whose terms are not known, because 0.3.0
has served it or has rewritten the record, is taken for a repeat.

A token's request is refused if only one of the two expires, or if the first token would outlive the new ttl by over five minutes, which
allows for the controllers' clocks. A longer ttl still gets the first token, whose answer shows its real end: it cannot be told from a late repeat.
Storing the ttl was not tried, since a full book of tokens is near a transaction's limit, and 0.3.0 would give the record another digest.

**Tests.** `a_used_id_is_refused_for_another_change` and `a_used_id_gives_no_token_of_another_ttl`.

**Cost.** Up to 360 bytes in a guest's rules, a host's mark and a rack's record.
