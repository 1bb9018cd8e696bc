# A pledged guest stayed lost after an unrelated retirement

**Found by** the tester of recoveries, a model. Release 0.3.0 runs the guest on.

**How it showed.** An empty host died, the controller restarted, and the host was retired. From then on no older guest that was saved for a pledge came back by itself.

**Cause.** Such a host may run any older guest, until the operator says that it is off. The unasked recovery vouched for [absent hosts](pledged-guest-stays-lost-beside-an-absent-host.md)
in the operator's place, but not for retired ones, since that word is recorded.

**Fix.** While the marks prove that the other copy never ran, and nobody has claimed the file, a recovery needs no such word.

**Test.** `a_saved_guest_comes_back_though_a_bystander_was_retired_unheard` in the simulator.
