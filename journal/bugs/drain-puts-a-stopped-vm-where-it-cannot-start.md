# A drain put a stopped VM on a host of 0.4.0

The tester of patch nights, a model, found this. That host does not know `guest start`, and an upgraded one had room.

**Cause.** Plans did not know releases.

**Fix.** A newer host's guest goes to one of 0.4.0 only if no other will do.

**Test.** `a_guest_goes_to_a_host_that_cannot_start_it_only_if_no_other_has_room`.

**Cost.** None known. It is a preference, and blocks no drain.
