# A controller that restarted while it alone was cut off from etcd served nothing

**Found by** the tester of etcd and tokens, a model.

**How it showed.** Every call got a retryable `unreachable` until the cut ended. The CLI turned to another controller.

**Cause.** It [learnt of guests from heartbeats](restarted-controller-serves-no-pause.md), and hosts that have a current controller call no other.

**Fix.** Its `hosts.json` has the hosts' addresses, in a fleet of up to 1,024. Until it has read the ledger it asks them for their guests every 2 s, and treats an answer as a heartbeat.
So it serves commands and snapshots, and shows guests, from about 6 s after its start.

**Tests.** `a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_and_serves_commands` and `..._takes_a_snapshot`, in the simulator.

**Cost.** One inventory for each host every 2 s, until the ledger has been read.

**Left.** It knows no host that has joined since it last read the ledger, and none at all in a larger fleet
(`a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_among_1025_hosts`, which is expected to fail). A large ledger takes longer than 2 s to read, so without that bound each
ordinary start would ask the whole fleet, just when it has least CPU to spare. The refusal is retryable, and the other controllers serve the call.
