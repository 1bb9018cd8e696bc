# Telling a deleted guest from a lost one, when records end

`host recover` booted deleted guests in two cases, both shown by simulator scripts.

## A disk that is older than the kept deletions

| Option | Trouble |
| --- | --- |
| Keep every deletion | In a small cluster each host carries them all. |
| Look for a gap in their numbers | Numbers repeat, and the next trim hides the gap. |
| Compare times | Clocks jump. |
| A horizon, and doubt every lost guest behind it | An empty disk is always behind it, so no host could be recovered after one. |
| **A horizon, and doubt the guests that no recent host carries** | Built. |

Deletions are written in rounds, about four to the number kept. The horizon names the current round, and the first one that is whole. Every host carries it, so a host's copy dates
its other entries. At 40,000 hosts a round has about 160,000 deletions, so telling all costs a quarter of an exchange for each.

A ledger that finds itself behind gathers again, and hands out nothing until it has asked which [guests are carried](carried-guests.md). Otherwise hosts would vouch for what it had
just told them. For the same reason nobody carries a guest that is in doubt.

Deletions that 0.4.0 trimmed leave no horizon until the first trim after the upgrade.

## A deletion that only its host knew of

Any dead host may have deleted any guest just before. To doubt them all would make `host recover` useless, and to wait for the ledger would refuse every deletion in an outage.
So a second host stores the deletion before the answer. It reports that as it would its own, which controllers of 0.4.0 read too, and the word counts once the guest's own host lacks the guest.
If the guest is recorded as lost by then, one host's word only marks it `maybe_deleted`.

With neither the ledger nor a second host, the guest ends and the call gets `unreachable`. If that host is then lost, nothing tells this from a crash.
