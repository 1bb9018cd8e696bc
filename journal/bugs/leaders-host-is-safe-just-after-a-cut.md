# The leader's host was safe just after a cut

**Found by** the tester of leads and known bugs, a model.

**How it showed.** Two seconds after etcd's followers were cut apart, a drain of the leader's host succeeded. Its reboot stopped the ledger.

**Cause.** etcd gives up a silent connection only after 6 to 14 s.

**Fix.** Before the verdict, the controller counts the pulses that each member gets from its peers in one of their periods. Two members that both miss
some count as cut apart. A mere wait would only have moved the blind seconds.

**Tried.** Dividing the pulses by the number of active peers. That missed a cut which etcd noticed just between the listing and the count.

**Test.** `the_leader_cannot_be_spared_while_the_others_are_cut_apart` covers the counting, and the tester's script the verdict.

**Cost.** The verdict on a host with a member takes two seconds longer, and ten readings of each member's metrics.

**Left.** Only etcd 3.4 was tried. A cut after the verdict still takes up to 14 s to withdraw it. A member in a container must be declared.
