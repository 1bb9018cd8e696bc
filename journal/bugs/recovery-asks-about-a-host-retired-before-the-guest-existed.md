# A recovery asked about a host that could not have the guest

**Found by** the tester of membership and trust, a model. The fix that added `--powered-off` caused it.

**How it showed.** A drained host was retired after a controller's restart. The next recovery of any guest, even a later one, asked
for word of it. So did a retired machine that had rebooted and joined again.

**Cause.** A host that had not answered this ledger was suspected of every guest, for ever. Only its retired boot could clear it.

**Fix.** A host that was called safe under a cordon that still stands is suspected of nothing. Any other is suspected only of guests
that were made before its retirement: a guest's record keeps the ledger's latest stamp, so no clock is compared. A new boot with the
retired one's address, machine id, data folder and cards clears that boot. Each retired machine now vouches only for itself.

**Tests.** `a_host_that_was_drained_before_its_retirement_is_suspected_of_no_guest`,
`a_host_that_was_retired_unheard_is_suspected_only_of_older_guests` and
`a_retired_machine_that_has_rebooted_and_joined_again_needs_no_word`.

**Cost.** 27 bytes in a guest's record. A record that was rebuilt from a host, or rewritten by 0.3.0, counts as old.

**Not done.** Listing the guests that were not seen elsewhere would spare older guests too, but a ledger that later gets an old disk
back would know of guests that the list lacks.
