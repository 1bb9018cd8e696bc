# A deletion rests on one disk beside hosts of 0.4.0

**Found by** the tester of the core, a model.

**How it showed.** The only upgraded host acknowledged a deletion with no controller up. Once it was lost, the guest was listed as `lost`.

**Cause.** Hosts of 0.4.0 are nobody's neighbours, and a host without neighbours took itself to be alone.

**Fix.** It is alone only if its signed record names no other host in service.

**Test.** `a_host_whose_peers_keep_no_stops_does_not_take_itself_to_be_alone`.

**Cost.** While the ledger is away, such a host acknowledges no deletion.
