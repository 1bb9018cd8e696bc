# An unnoticed rollback can call a living guest lost (open)

**How it shows.** etcd loses a move unnoticed. The guest's former host has no note of the departure, as after a reinstall, and its new host is silent.
The guest reads `lost` while that host is silent.

**Cause.** A ledger waits for silent hosts only in a new incarnation. To this one, the run looks like an ordinary election, a guest that died
with its host, and an unrelated host that is silent.

**Tried.** No guest was called lost while any other host was silent, unless that was retired or excused. The test still failed, probably because the former host's
audit comes before the new one is recorded as silent. And `the_guest_of_an_uncleared_move_is_lost_with_its_source_while_the_destination_is_silent` failed too.

**Not built.** Treating each election as a new incarnation would close it. But every reboot of etcd's leader would then call off all moves and audit all hosts.

**Test.** `nor_if_the_host_that_it_left_has_been_reinstalled`, in the simulator, is expected to fail.
