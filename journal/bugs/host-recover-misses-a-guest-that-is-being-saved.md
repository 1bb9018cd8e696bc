# `host recover` missed a guest that was being saved

**Found by** the tester of recoveries, a model.

**How it showed.** A destination lost power in the switch-over and was retired. `host recover` said "no lost guest" while the source was
still saving it.

**Cause.** The guest is listed under that host only once it is lost.

**Fix.** The command first waits up to 10 s for the host's switch-overs, and fails naming those that have not ended.

**Test.** `afresh::recovering_a_host_fails_while_the_other_host_of_a_move_saves_its_guest`.

**Cost.** One more list.
