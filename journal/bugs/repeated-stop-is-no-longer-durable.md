# The repeat of a durable stop said `durable: false`

**Cause.** The answer spoke of the guest's newest copy of stops, which a later stop or a new neighbour can leave unconfirmed.

**Fix.** The daemon remembers the highest stamp that it has called durable.

**Test.** `a_stop_that_was_durable_is_so_in_its_repeat_although_a_later_one_is_not`.

**Left.** Another daemon, or another host, asks its neighbours anew, and says `false` if they are away. A note in the guest's process would travel. But it would add a call to
each lasting pause, and a sealed guest can take none, so it would not be whole either. `false` only ever means "not confirmed".
