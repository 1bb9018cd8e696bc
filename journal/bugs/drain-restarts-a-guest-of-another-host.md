# A drain restarted a guest that only made room

The tester of patch nights, a model, found this. A busy guest of a host that nobody was draining was shut down.

**Cause.** Every step of a plan got the drain's resorts.

**Fix.** A guest whose host is not being emptied gets only its own `if_stuck`.

**Test.** `a_guest_that_only_makes_room_gets_none_of_the_drains_resorts`.

**Cost.** A drain can be blocked by a guest that it would have shut down or paused to make room.
