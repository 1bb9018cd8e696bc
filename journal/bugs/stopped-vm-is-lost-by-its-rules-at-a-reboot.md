# Its own rules kept a stopped VM lost

The tester of patch nights, a model, found this. A pinned VM did not return to its cordoned host, nor a misplaced one to its
disks.

**Cause.** A return was judged as a new placement.

**Fix.** See [homes](../homes-of-lost-guests.md).

**Test.** `a_lost_guest_returns_to_its_only_place_despite_a_cordon_or_a_rule` and
`a_pinned_vm_that_is_stopped_returns_to_its_cordoned_host`.

**Cost.** A lost, pinned VM keeps its host from being called safe.
