# A signed token did not rescue a backup from before a rotation

**Found by** a tester, which is a model.

**How it showed.** The only controller was rebuilt from such a backup. The token from `token sign` was refused until `hosts.json` was removed, and again once the first host had joined.

**Cause.** An empty ledger waited for a host that could not connect. That host then brought back the mark of the dropped keys, and the token outlasted only the marks that its folder knew.

**Fix.** An empty ledger takes a token that was signed while its controller ran, and its lists name the hosts in `hosts.json` as awaited. The ids of keys are times, so a signed token outlasts every rotation that began before it.

**Test.** `one_signed_token_rebuilds_a_cluster_from_a_folder_from_before_a_rotation`.

**Cost.** A token that is signed under a fast clock outlasts a rotation within that lead, on nodes that are left out of it.
