# A pause whose guest was lost meanwhile was not withdrawn

**Found by** the tester of the clients, a model, by reading. It was shown on the HTTP tests' rig, and not on real processes.

**How it showed.** A pause's first trip took a hold and lost its answer. Its second got `lost`. The guest was recovered with that hold, and nobody withdrew it.

**Cause.** The client took every final refusal as the end of all its trips.

**Fix.** After `lost`, it withdraws the trips that may have acted.

**Test.** `a_pause_whose_second_trip_finds_the_guest_lost_is_withdrawn`.
