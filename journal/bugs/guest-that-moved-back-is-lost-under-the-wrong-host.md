# A guest that had moved away and back was listed as lost under the wrong host

**Found by** the tester of the latest fixes, a model. [An earlier fix](old-ledger-lists-a-lost-guest-under-its-former-host.md) caused it.

**How it showed.** After the ledger's disk was copied, a guest moved from A to B and back. All three lost power, and the ledger came back on the copy, with A
before B. The guest was listed under B, and `host recover` for A found no lost guest and succeeded.

**Cause.** A host keeps its note of a departure after the guest has come back. The controller followed it to the silent B, although the same inventory
reported the guest as dead on A.

**Fix.** A departure to a host that has not answered does not count if the guest has since died on the host that it left.

**Its twin** is older. A guest moved from A over B to C and died there. C's report came while the ledger still had the guest living on A, so it did not count, and
C was told to forget it. A host now keeps such a report while the ledger has the guest living at an earlier generation. Once A's note has made it a loss on B,
C's next audit moves it.

**Weighed.** Believing C at once would let one host's word end another's guest.

**Tests.** `a_guest_that_moved_away_and_back_is_lost_where_it_died` and `a_guest_that_moved_twice_is_lost_where_it_died_although_that_host_answers_first`, in the controller.

**Cost.** C is audited at each heartbeat until A has answered or is retired.

**What stays.** The guest is listed under B until C's next heartbeat. If A is retired instead of answering, it is listed under A, as that earlier entry says.
