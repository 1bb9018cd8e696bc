# A member with a late network restarted the ledger

Found by the tester of reports from the field, a model. A member started 3 s before its packets passed. The ledger got a
new incarnation and moves aborted, although the others served throughout.

**Cause.** "I reach nobody" was taken for "they need me", after one try.

**Fix.** Such a member waits until enough machines for a majority accept or refuse a connection, or until an etcd calls
it, and then asks again. A refusal counts, or members would wait for each other after a power cut. It also waits while
any other member serves, since that proves a majority without it.

A first try dialled from any address, and the tester's case still failed: only the member's own address was late.

**Test.** `returns::a_member_whose_network_comes_late_costs_no_incarnation` in `engine/etcd`.

**Cost.** A needed member starts up to 1 s later. One that reaches only a part of a serving majority stays down until it
reaches them all.
