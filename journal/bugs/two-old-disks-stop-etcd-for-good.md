# Two old disks stopped etcd for good

Found by the tester of the operator's tools, a model. Two members were copied, later lost their disks and rejoined under
new ids, and then came back on the copies. Their etcd ended with status 0 every 2 s, and nothing served.

**Cause.** The third member knew the old ids as removed, and etcd ends when it is told so. The jam rule counts only time
in which a majority runs, so the third never stood aside.

**Fix.** A supervisor whose etcd ends so logs the cause, and says "turned away" on its peer port for 3 s. A member that
hears that from a majority, while nothing serves, stops until they serve (at most 30 s), and then rejoins as a learner.

Considered and dropped: standing aside whenever no majority has served for long. It would restart the lone survivor of
every outage.

**Test.** `returns::a_member_makes_way_for_two_whose_disks_are_from_an_earlier_membership` in `engine/etcd`.

**Cost.** The third member's newer writes are set aside, as after any restore of a majority. It needs this version on
all three.
