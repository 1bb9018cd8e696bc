# A deleted guest is started again after a partition

**Found by** the tester of clients' records, a model.

**How it showed.** Two of five hosts were cut off, and one acknowledged a deletion. After their fence, the guest ran elsewhere.

**Cause.** One witness was enough for a deletion, and the three other keepers were enough for a restart. The two sets need not meet.

**Fix.** A witness refuses to vouch for the guest's stops, so a deletion now needs as many witnesses as a stop needs keepers, by the same
function. A witness that answers bars the start. Writing the deletion as a reserved hold was the other choice; witnesses of 0.5.0 already do
the right thing, and also tell the ledger.

**Test.** `without_the_ledger_a_deletion_needs_as_many_hosts_as_a_stop`.

**Cost.** Without the ledger, a deletion needs two of four neighbours. If all three hosts that know are fenced, the guest comes back held,
and takes no step.
