# `LittleRoom` counted the fullest host's own room

Found by the tester of clients, a model. Two hosts of 100 MiB held 60 and 50. Neither could be emptied, and the rule was
false.

**Cause.** `free_bytes` summed the room of all hosts that take guests.

**Fix.** It leaves out the fullest host's own, so rules that operators have copied become right too.

**Test.** `monitoring::the_room_for_the_fullest_hosts_guests_is_on_other_hosts` among the cluster tests.

**Cost.** `free_bytes` is lower by one host's room, and 0 in a cluster of one host.
