# A create succeeded for a guest that never ran

**Found by** the tester of this round's fixes, a model, in [the fix for a create on a retired host](create-repeats-after-its-host-is-retired.md).

**How it showed.** A host died as a create was sent to it, and was retired. The repeat printed "created" and exited with 0.
The repeat of a recovery whose guest had died printed "recovered web on hb, lost", also with 0.

**Cause.** The API answers a repeat with the guest as it is now, which was `lost`. The CLI did not look at its state.

**Fix.** `guest create`, `snapshot restore`, `guest recover` and `host recover` fail with `lost` then.

**Tests.** `the_repeat_of_a_create_fails_if_its_guest_is_lost` and `the_repeat_of_a_recovery_fails_if_its_guest_is_lost`.
