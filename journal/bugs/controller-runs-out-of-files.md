# A controller gave all its files to hosts

Found by a model, in a swarm of 40,000 hosts after an outage of the ledger. Controllers ran out of open files at a limit
of 20,000, and a source stood idle for 47 s.

**Cause.** After an outage every host tries every controller, which accepted connections until none was left for etcd or
for a client's pause.

**Fix.** A controller closes a node's new connection at once if seven eighths of its files are in use. The host then
tries another controller. The number of the new descriptor shows that without any counting.

That was not enough. In a swarm of 2,000 hosts at a limit of 1,000, the controllers' own calls used up the rest, and three of five could accept
nothing. Those calls now wait when fifteen sixteenths are in use, and a connection in the last eighth closes after 0.1 s of rest.

**Test.** `floods::a_controller_keeps_back_files_for_pauses_however_many_nodes_call` among the cluster tests, and `files` in `engine/transport`.
The swarm of 40,000 was not run again.

**Cost.** A controller has room for an eighth fewer hosts at a given limit. While it is short, a call to a host may need a new handshake, and
can wait behind dials to silent hosts.
