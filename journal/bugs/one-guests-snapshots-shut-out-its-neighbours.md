# One guest's snapshots shut out its neighbours'

**Found by** a tester, which is a model.

**How it showed.** With 40 snapshots waiting behind one guest's checksums, every other snapshot on that host was refused, and none was being written.

**Cause.** A snapshot took one of the host's 32 places before it queued for its guest.

**Fix.** It takes the place when its turn has come, and still before its hold.

**Test.** `snapshots_that_wait_for_one_guest_leave_room_for_its_neighbours`.

**Cost.** A host that is full refuses after that wait.
