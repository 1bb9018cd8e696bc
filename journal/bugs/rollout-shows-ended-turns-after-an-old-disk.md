# A rollout showed ended turns as open

**Found by** the simulator, in rollout seed 14005810 on cdb0fc4.

**How it showed.** 15 ms after the ledger came back old, a rollout with `max_hosts_down = 2` showed three cordons. Every host was well.

**Cause.** Hosts give their marks back one by one. A read in between mixed two new marks with one from the old disk, and so showed a
state that had never existed. Changes waited for the hosts, but this read did not.

**Fix.** While a ledger that has just started still awaits a host, a read of a rollout waits for up to 0.5 s. Refusing it until all have answered
would hide a rollout from its runner after each restart during which a patched host is down. What only a silent host knows
[cannot be shown](../limit-lost-records.md). A list of rollouts names the hosts that it awaits.

**Test.** `a_turn_that_has_ended_is_not_shown_as_open_just_after_an_old_disk` in the simulator.

**Cost.** For some seconds after a restart with a host down, each read takes 0.5 s.

**That was not enough.** Hosts can take over 0.5 s to call a new controller. So a read is now refused while none of the hosts that keep an open turn
has answered, and a turn is `unconfirmed` until all of them have. A patched host that is down hides nothing, since five others keep its turn.
