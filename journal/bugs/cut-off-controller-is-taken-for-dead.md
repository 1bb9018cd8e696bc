# A controller that only hosts reached was taken for dead

**Found by** the model that built [the question of who hears a machine](../who-hears-a-machine.md).

**How it showed.** A controller reaches neither etcd nor another controller, and a host reaches only that one. `host fence --powered-off` was taken of the living host.

**Cause.** Controllers asked only each other.

**Fix.** The machine's witnesses, about ten hosts, pass the question on to each controller that the ledger has dropped. Hosts and controllers of 0.5.0 refuse that call.
If no witness reaches the controller either, [it stays open](limits-of-fencing.md).

**Cost.** About ten calls for each former controller, beside those that were made already.

**Test.** `no_word_is_taken_while_a_controller_that_only_hosts_reach_hears_the_machine`, in the simulator.
