# A controller on an old disk took a revoked token

**Found** by a model that reviewed the design, and at first listed as a limit. With every host down, a controller that was restored with its folder served a token that had been revoked since.

**Cause.** Only an empty ledger waited for a host. The argument was that an old one would have to wait for every host, since any might be the only one that knows.
But a revocation that has succeeded is on all of them, so one answer is enough.

**Fix.** After each restart, a ledger that awaits hosts refuses tokens retryably until one has answered. Calls for a guest are judged by its host meanwhile.
The way out is a token that was signed while this controller ran, since it would know of that one's revocation. `token sign` and invitations carry their time for this.

**Weighed.** A random word that each start leaves in the identity folder would need no clock, but fails on a read-only folder, and with several controllers.

**Test.** `a_controller_on_an_old_disk_refuses_a_revoked_token_while_no_host_is_up` in `testing/system/setup/left_out.rs`. It was marked as expected to fail, and asked for
`unauthorized`, which no node can know. It now fails at any 200, and asks for `unauthorized` once a host is up.

**Cost.** If the controllers restart while all hosts are down, even `host list` needs `token sign`. `/metrics` does not.

**Left.** A revocation that [failed, and is only on silent hosts](../limit-lost-records.md). One answer proved [too few](old-host-vouches-for-a-revoked-token.md). A token that was signed under a clock that ran ahead passes for new when its time comes.
