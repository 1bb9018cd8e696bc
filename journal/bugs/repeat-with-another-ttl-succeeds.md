# A pause or renewal with a used id and another ttl succeeded

**Found by** the tester of the clients, a model. Release 0.3.0 has it too.

**How it showed.** `guest renew --ttl forever`, under the id of a renewal for 2 s, printed "forever". The guest ran 2 s later. A pause did the same.

**Cause.** A receipt's fingerprint leaves the ttl out, so the request passed for a repeat.

**Fix.** A hold remembers the ttls of its pause and of its last renewal with a chosen id. Those ids are refused with another ttl.

That left the ids of earlier renewals, and of a pause whose hold had ended. So each receipt now has a digest of its ttl, which travels beside it.

**Weighed.** A ttl in the fingerprint would make an older host refuse true repeats. A second receipt would halve the window.

**Test.** `an_id_cannot_be_used_for_another_ttl_while_its_hold_lasts` and `an_earlier_renewals_id_is_refused_with_another_ttl_also_after_a_move_and_the_holds_end`.

**Cost.** Four bytes for each receipt in a move. A host of 0.5.1 drops them.
