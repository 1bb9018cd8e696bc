# Wiped hosts passed for intact ones after a second loss of the ledger

**Found by** a review of the code. It was a known issue.

**How it showed.** The ledger went back to before a revocation, two hosts were wiped, and the third was off. The ledger rightly judged no token. It went back once more, and then judged them all.

**Cause.** Only the ledger remembered that a host had come blank. The host knew too, but its inventory did not say.

**Fix.** The inventory says so, and such a host vouches for nothing.

**Test.** `wiped_hosts_do_not_pass_for_intact_ones_when_the_ledger_goes_back_once_more`.

**Cost.** One more field. A host with damaged notes no longer counts either, so a restarted ledger may wait for one more.

**Left.** Three old disks, or most, still outvote a silent host. The only cure is to wait for every host, since that world looks just like a power cut with one dead host.
Every such power cut would then refuse all tokens, so it was not built.
