# A move whose hosts had both died held up others until its deadline

**Found by** the tester of this round's fixes, a model, in [the fix for a forgotten abort](unnoticed-rollback-forgets-an-abort.md).

**How it showed.** On etcd, both hosts of an uncleared copy die. Until the deadline the move counted against its drain's `--max-in-flight`, and its guest could not be recovered unless both hosts were retired.

**Cause.** An abort that no host has heard of is not shown before the deadline, and both limits and recoveries went by the outcome.

**Fix.** A recovery goes by the record that bars the move's clearance, so its guest is lost with a retired source. The outcome still waits. A rollback that loses the bar also loses whatever was built on it.

**Failed attempt.** The move also gave up its seat once neither host was up, and the simulator's judge excused it. A tester cut two living hosts off from the controllers: they went on copying, and two copies flowed under `--max-in-flight 1`.
Silence is not death, and a wait is better than a broken limit. That part and the excuse were taken back.

**Weighed.** Showing the abort once the source is retired. A rollback could lose both, and let a source that was only cut off commit.

**Tests.** `the_guest_of_an_uncleared_move_is_lost_with_its_source_while_the_destination_is_silent`.
`a_move_whose_hosts_are_only_silent_keeps_its_seat_until_its_deadline` and `a_move_whose_hosts_both_lost_power_leaves_its_seat_long_before_its_deadline`.

**A wrong guess.** We took it that fences would not free the seat either. They do: a controller answers for a fenced host, so the move ends once both are.

**What stays.** While they are only silent, the move keeps its seat until the deadline. By reading, it also holds up its guest's spread group, and counts as a copy on its racks' uplinks.
