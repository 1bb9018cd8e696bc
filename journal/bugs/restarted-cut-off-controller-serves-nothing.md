# A controller that restarted while it alone was cut off from etcd served nothing

**Found by** the tester of etcd and tokens, a model.

**How it showed.** Every call got a retryable `unreachable` until the cut ended. The CLI turned to another controller.

**Cause.** It [learnt of guests from heartbeats](restarted-controller-serves-no-pause.md), and hosts that have a current controller call no other.

**Fix.** Its `hosts.json` has the hosts' addresses, in a fleet of up to 1,024. Until it has read the ledger it asks them for their guests every 2 s, and treats an answer as a heartbeat.
So it serves commands and snapshots, and shows guests, from about 6 s after its start.

**Tests.** `a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_and_serves_commands` and `..._takes_a_snapshot`, in the simulator.

**Cost.** One inventory for each host every 2 s, until the ledger has been read.

## In a fleet of over 1,024 hosts

It knew no address there, and heard only the first 1,024 hosts that called. A large ledger takes long to read, and without that bound each
ordinary start would ask the whole fleet, just when it has least CPU to spare.

| Option | Trouble |
| --- | --- |
| Keep all addresses, and ask each host every 2 s | 20,000 calls a second at 40,000 hosts, and a file of the whole fleet to rewrite at each join. |
| **Ask the other controllers where the guest is** | It needs one that has read the ledger. |
| **Hear any number of hosts once the ledger has failed** | One inventory for each host that calls, 1,024 at once. |

Both of the last two are built. A ledger has failed if it does not open within 4 s, or a reading breaks off. Its size plays no part in either.
Claims are now indexed by name and id, and hosts by their spots on the ring, so a command's cost does not grow with the fleet. Nothing was measured beyond 1,025 simulated hosts.

**Tests.** `a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_among_1025_hosts`, which was marked, and the one after it.

**Left.** In a small fleet it knows no host that has joined since it last read the ledger, unless that calls. A controller of 0.5.1 cannot be asked.
