# An old ledger disk kept a retired host's successor out

**Found by** the tester of the operator's tools, a model.

**How it showed.** A host was retired, and a reinstalled machine joined under its name. The ledger came back on an older disk, and refused
that machine for good as another one.

**Cause.** Hosts gave back the mark that ends the retirement, but the old disk's record of the retired machine stood.

**Fix.** That mark takes the record away, unless it is of a machine that has answered this ledger and is not the retired one. The name is
then as after a lost ledger, and its guests are lost once the successor has answered.

**Test.** `a_ledger_from_before_a_retirement_lets_the_successor_in`, and one in the controller's `holders`.

**Cost.** None.
