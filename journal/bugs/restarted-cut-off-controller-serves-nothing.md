# A controller that restarted while it alone was cut off from etcd served nothing

**Found by** the tester of etcd and tokens, a model.

**How it showed.** Every call got a retryable `unreachable` until the cut ended. The CLI turned to another controller.

**Cause.** It [learnt of guests from heartbeats](restarted-controller-serves-no-pause.md), and hosts that have a current controller call no other.

**Fix.** Its `hosts.json` has the hosts' addresses, in a fleet of up to 1,024. Until it has read the ledger it asks them for their guests every 2 s, and treats an answer as a heartbeat.
So it serves commands, and shows guests, from about 6 s after its start.

**Test.** `a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_and_serves_commands` in the simulator.

**Cost.** One inventory for each host every 2 s, until the ledger has been read.

**Left.** It takes no snapshots, like any controller that has not read the ledger, and knows no host that has joined since it last did.
`a_controller_that_restarts_while_it_alone_is_cut_off_takes_a_snapshot` is expected to fail.

**Test of what stays.** `a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_among_1025_hosts`, in the simulator, is expected to fail.
