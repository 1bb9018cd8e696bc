# A controller gave all its files to hosts

Found by a model, in a swarm of 40,000 hosts after an outage of the ledger. Controllers ran out of open files at a limit
of 20,000, and a source stood idle for 47 s.

**Cause.** After an outage every host tries every controller, which accepted connections until none was left for etcd or
for a client's pause.

**Fix.** A controller closes a node's new connection at once if seven eighths of its files are in use. The host then
tries another controller. The number of the new descriptor shows that without any counting.

**Test.** `floods::a_controller_keeps_back_files_for_pauses_however_many_nodes_call` among the cluster tests. The swarm
was not run again.

**Cost.** A controller has room for an eighth fewer hosts at a given limit. Its own calls to hosts can still use up the
rest.
