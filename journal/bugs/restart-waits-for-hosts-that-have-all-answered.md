# A restart waited for hosts that had all answered

The tester of other testers' leads, a model, found this. After the ledger's restart, a guest stayed lost while a rollout took
hosts down in turn.

**Cause.** Each try needed every host to answer at once.

**Fix.** A host that had nothing of the guest is remembered, until the guest's record or the ledger's era changes. Only those
could send the guest there. Hosts that ever had it, or were told to start it, must still answer each time.

**Test.** `a_restart_needs_each_hosts_answer_only_once`.

**Cost.** None known. It only shortens a wait.
