# A VM's old definition returned after a change

A VM was changed, and then its host died and the ledger lost its disk. It came back with its old memory, and a disk that had been taken from it.

**Cause.** The label of a carried entry depended on the guest's id alone. So a carrier that had missed the change was never told, the first to answer won,
and a ledger with an old disk asked for nothing.

**Fix.** The label's stamp is the VM's edition. The ledger takes a later edition from any carrier, unless the VM has been recovered since.

**Test.** `a_change_outlives_its_host_and_the_ledger_although_a_carrier_has_missed_it`.
