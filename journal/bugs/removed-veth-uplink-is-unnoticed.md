# A veth uplink that was removed went unnoticed

**Found by** an earlier tester, a model.

**How it showed.** A drain moved VMs onto a bridge that led nowhere, and succeeded.

**Cause.** A veth into another namespace was never remembered as an uplink, since a container's port looks the same, and comes and goes.

**Fix.** The host asks the kernel for the veth's far end. If that is a port of a bridge, or in a namespace that the host may not look into, it is an uplink, and
is missed like a real card. Any other veth is missed only if the bridge then has no port, and the host does not route for it.

**Tests.** `a_veth_to_a_switch_is_an_uplink_even_of_a_routed_bridge_with_a_container` and `a_bridge_that_loses_its_last_veth_is_dead_unless_the_host_routes_for_it`.
No test has a hidden namespace.

**Cost.** On a bridge without a card of its own, each look asks once for each veth. A container that bridges its own card passes for an uplink there, and its end gives `bridge_down`.

**Left.** A veth whose far end routes is a container's port in all that the kernel shows. To miss each of those would close a host whenever a container ends.
`a_routed_bridge_that_loses_its_veth_to_a_router_is_dead` shows that, and is expected to fail.
