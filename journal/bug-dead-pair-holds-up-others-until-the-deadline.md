# A move whose hosts had both died held up others until its deadline

**Found by** the tester of this round's fixes, a model, in [the fix for a forgotten abort](bug-unnoticed-rollback-forgets-an-abort.md).

**How it showed.** On etcd, both hosts of an uncleared copy die. Until the deadline the move counted against its drain's `--max-in-flight`, and its guest could not be recovered unless both hosts were retired.

**Cause.** An abort that no host has heard of is not shown before the deadline, and both limits and recoveries went by the outcome.

**Fix.** They go by the record that bars its clearance. Such a move gives up its seat once neither host is up, and its guest is lost with a retired source. The outcome still waits. A rollback that loses the bar also loses whatever was built on it.

**Weighed.** Showing the abort once the source is retired. A rollback could lose both, and let a source that was only cut off commit.

**Test.** `the_guest_of_an_uncleared_move_is_lost_with_its_source_while_the_destination_is_silent` and `such_a_move_leaves_its_place_in_a_drain_long_before_its_deadline`. They replace a marked test that asked for an early outcome.
The simulator's judge of `max_in_flight` leaves out a move that says that it will not stop its guest, if it has never sealed it.

**Cost.** A drain can show more moves without an outcome than its limit. No more of them can stop a guest.

**What stays,** by reading. Until the deadline the move still holds up the other members of its guest's spread group, and counts as a copy on its racks' uplinks.
