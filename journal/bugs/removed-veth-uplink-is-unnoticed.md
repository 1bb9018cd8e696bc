# A veth uplink that was removed went unnoticed

**Cause.** A veth into another namespace was never remembered as an uplink, since a container's port looks the same, and comes and goes.

**Fix.** It is remembered. A bridge that has lost its last one is dead, unless the host forwards from it and has a route to it. Otherwise no frame can leave it, whatever the veth was.

**Test.** `a_bridge_that_loses_its_last_veth_is_dead_unless_the_host_routes_for_it`.

**Left.** On a routed bridge, or beside a container's living port, nothing on the host tells the two apart.
`a_routed_bridge_that_loses_its_veth_uplink_is_dead` shows that, and is expected to fail.
