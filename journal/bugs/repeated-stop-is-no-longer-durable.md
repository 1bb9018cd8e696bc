# The repeat of a durable stop said `durable: false`

**Cause.** The answer spoke of the guest's newest copy of stops, which a later stop or a new neighbour can leave unconfirmed.

**Fix.** The daemon remembers the highest stamp that it has called durable.

**Test.** `a_stop_that_was_durable_is_so_in_its_repeat_although_a_later_one_is_not`.

**After a move, or at a new daemon,** that memory is gone. A daemon that cannot confirm a stop from before its time now answers `unreachable`
(`no_later_daemon_or_host_denies_that_a_stop_was_durable`). A note in the guest's process would travel, but it would add a call to each lasting pause,
and a sealed guest can take none.
