# A pledged guest stayed down after a restart beside an absent host

**Found by** the tester of moves, a model, in [an earlier fix](pledged-guest-stays-lost-beside-an-absent-host.md).

**How it showed.** An empty host is off, and the ledger restarts between a source's pledge and its save. Nobody recovered the guest until that host was back.

**Cause.** The unasked recovery began only once the move was closed, and that waits until the guest may be called lost.

**Fix.** It also begins when the close has waited for a second.

**Test.** `a_saved_guest_comes_back_though_the_ledger_restarts_beside_a_silent_bystander`.
