# An authority's file with a byte-order mark or a second certificate is refused

**Found by** the tester of clients, a model.

**How it shows.** Save the client's `ca.pem` with a UTF-8 byte-order mark, which `client.json` may have. Every command fails
with "no items found". Or put another cluster's authority before this one's. Commands work, but `join` with that client's
invitation fails with "ca.pem does not vouch for cert.pem".

**Cause.** `trusting` in `wire/client/src/client/failover.rs` does not skip the mark. `invite` in
`cli/stillpoint/src/setup/hosts.rs` passes on the client's whole file as the cluster's authority.

**Fix.** The mark is skipped, and `join` keeps the one authority that signed its certificate.

**Test.** `a_clients_authority_may_have_a_byte_order_mark_and_stand_beside_others` in `testing/system/setup/joining.rs`.

**Cost.** None known. It only accepts more files.
