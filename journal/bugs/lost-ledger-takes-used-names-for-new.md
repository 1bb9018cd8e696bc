# A lost ledger took used names for new

**Found** by a model that read the code for the list of known bugs.

**How it showed.** After a lost ledger of which no host knew a guest, a new guest counted its epochs from 0. A stamp of
an earlier guest of that name could then end its hold.

**Cause.** Only a guest that a host gave back told the ledger that it had forgotten names.

**Fix.** A controller knows from its own disk that the cluster has had hosts. If it finds the ledger empty, its first write
says that any name may have been used.

**Test.** `a_lost_ledger_takes_no_name_for_new_though_no_host_knows_of_a_guest` among the cluster tests.

**Cost.** Long epochs for every guest that is made after any lost ledger.

**What is left.** If no disk shows that a name was used, only a random start for every guest would help, and
[that breaks released scripts](../reused-names.md).
