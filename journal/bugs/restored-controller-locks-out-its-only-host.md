# A restored controller kept its only host out

**Found by** the tester of membership and trust, a model. The fix that added `hosts.json` caused it.

**How it showed.** `controller/` was restored from a backup that was taken while the only host was retired. The host had joined
again since, but was refused for ever, and so was every call.

**Cause.** `hosts.json` gave the empty ledger the old retirement. Only hosts that are let in were asked for their entries, and no
other host carried the later one.

**Fix.** If a retired host keeps another entry than the ledger's, the controller asks for it, and takes it if it is signed and of a
higher rank.

**Test.** `a_controllers_old_folder_does_not_keep_out_the_only_host`.

**Cost.** One more call for each heartbeat of a retired host that does not take its entry.
