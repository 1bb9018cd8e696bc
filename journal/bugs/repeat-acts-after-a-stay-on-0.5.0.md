# A repeat acts after its guest has restarted and then visited a host of 0.5.0

**Found by** the tester of the core's fixes, a model.

**How it showed.** Of 40 reboots from before a restart, the oldest 8 acted again once the guest had moved to a host of 0.5.0 and back.

**Cause.** The successor had them only in a Bloom filter in its state, and 0.5.0 drops that field.

**Fix.** It has [their digests](../archives-of-requests.md) among its receipts, which 0.5.0 obeys and passes on. If it had only a filter, a receipt says until when,
and the guest takes that filter for full when it is back.

**Test.** `no_repeat_from_before_a_restart_acts_after_a_stay_with_a_release_that_drops_the_sieves`.

**Cost.** In that second case, undated ids are refused for the rest of the 12 hours, and a repeat can act while the guest is on the old host.
