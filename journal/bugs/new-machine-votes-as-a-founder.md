# A new machine at a member's address voted as a founder, and told nobody

Found by a model that read the supervisor. With one member dead and one frozen, a new machine at the third's address heard from nobody and
started as in a new cluster. It got the founder's id, and voted with an empty disk when the frozen one woke. Writes that only the other
two had were lost, and no doubt was cast. Members that restart cast their own, so only a frozen or cut one shows it.

**Cause.** Nothing on a new machine tells a new cluster from an old one, and a founder had no doubt.

**Fix.** A founder whom no majority has answered casts doubt if the store in which it first serves has been written to and is past its first election.

Weighed and dropped: a key for each member that has served. It is exact, but adds writes at every first start, and needs a store that takes them.

**Test.** `returns::a_new_machine_at_an_old_address_that_takes_itself_for_a_founder_casts_doubt` in `engine/etcd`.

**Cost.** A new cluster whose first election fails can get a second incarnation in its first moments.
