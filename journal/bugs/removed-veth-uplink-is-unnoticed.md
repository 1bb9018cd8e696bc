# A bridge's uplink was guessed

**Found by** an earlier tester, a model.

**Symptom.** A drain moved VMs onto a bridge that led nowhere, and succeeded: a routed bridge had lost its veth to a router. So it did if a second port, such as a tunnel, outlived the uplink.

**Cause.** The kernel does not say which port is an uplink. A veth to a router looks like a container's port, which comes and goes.

**Wrong guesses.** First no veth into another namespace counted. Then one counted if its far end was on a bridge or hidden, or if the host did not route for the bridge. Each rule let a dead bridge pass.

**Fix.** `vm_uplink` names a bridge's uplinks, or `none`, and one that works is enough. Without it, each port that may be the uplink must work and stay: the host's own ports, or else every veth.
Doubt closes the host, and names the setting. `host check` notes a bridge that has no name for its uplink, and not just one port of the host's own. Both guesses are deleted.

**Cost.** A bridge with only containers' ports, or with a spare that is unplugged, needs the setting. The usual bridge, with one card or bond, does not.

**Left.** Without the setting, a bridge that never had its uplink while a daemon watched passes for a routed one, and a veth beside a port of the host's own passes for a container's.

**Tests.** `a_routed_bridge_that_loses_its_veth_to_a_router_is_dead` and `a_second_port_does_not_hide_a_dead_uplink`, which failed before the fix, and `only_the_named_uplinks_count_and_one_of_them_is_enough`.
