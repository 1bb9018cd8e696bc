# The repeat of a durable stop said `durable: false`

**Cause.** The answer spoke of the guest's newest copy of stops, which a later stop or a new neighbour can leave unconfirmed.

**Fix.** The daemon remembers the highest stamp that it has called durable.

**Test.** `a_stop_that_was_durable_is_so_in_its_repeat_although_a_later_one_is_not`.

**After a move, or at a new daemon,** that memory is gone. A daemon that cannot confirm a stop from before its time now answers `unreachable`
(`no_later_daemon_or_host_denies_that_a_stop_was_durable`). A note in the guest's process would travel, but it would add a call to each lasting pause,
and a sealed guest can take none.

**Two more ways,** the first shown by the audit in CI and the second by reading the fix.
The daemon asked whether it had inherited the stop only after its wait of 0.5 s. If the guest had left or died meanwhile, it found no process, and took that for a no.
It also remembered only the last durable renewal, and denied the earlier ones.
What was called durable is now kept with the process that answered, and one function says yes, no or unknown.
`a_later_daemon_does_not_deny_it_either_if_the_guest_goes_while_the_repeat_waits` and `a_later_renewal_does_not_take_back_that_an_earlier_one_was_durable` both failed before that.
The audit showed the first again in one of 48 runs: the guest had just come to a host, and left it during the wait.

**Cost.** While too few hosts answer, such a repeat gets `unreachable`. So can a new lasting renewal of a hold that is no newer than one of those renewed before.
