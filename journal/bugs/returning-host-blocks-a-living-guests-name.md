# A host that returned with a dead guest blocked the name of a living one

**Found by** the tester of the latest fixes, a model. [An earlier fix](old-ledgers-namesake-hides-a-lost-guest.md) caused it.

**How it showed.** A host lost power, and the ledger its disk. The operator excused the host and created its guest again. When the host returned, the dead
guest was listed beside the living one. Every call by that name was refused, and `host recover` failed.

**Cause.** A namesake had ceased to count against a host's report of a dead guest, since on an old disk it may be the earlier of the two.

**Fix.** It counts again if it cannot be such a record: it was made by request, and was written as living on a host that has answered, after this ledger had
gathered. Saved copies and recorded losses come back as before.

**Weighed.** Letting the name mean the living guest for all calls but `delete` and `recover`. A client that deletes by name first asks for the id, so it could
delete the wrong one.

**Test.** `a_dead_guest_stays_forgotten_only_if_this_ledger_has_given_its_name_to_another`, in the controller.

**Cost.** The forgotten guest is not listed, as before that earlier fix.

**What stays.** If the ledger restarts between the create and the host's return, its disk may be an old one. Both guests are then listed, and calls by name are
refused until one is deleted by id, as documented for any two namesakes.
