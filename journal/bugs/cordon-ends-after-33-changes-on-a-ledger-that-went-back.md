# 33 changes on a ledger that went back ended a cordon

**Found by** the tester of histories, on 0.3.0.

**How it showed.** etcd lost a cordon unnoticed, and the host's labels were changed 40 times before it was heard. The cordon
ended, and the host took a guest.

**Cause.** A mark lists 32 ancestors, and a host took one whose list did not reach back to its own for a descendant.

**Fix.** A list that has been cut begins with zero. Every host, also of 0.3.0, then takes it for a fork of any older mark that it
does not name, and the two are merged. A mark also keeps its last 16 ended cordons, so that a merge does not bring those back.
The twin: a forgotten mark with a higher stamp replaced the ledger's, and is now merged too if its list shows a fork.

**Test.** Three tests in the controller's `tests/marks.rs`.

**Cost.** A host that has missed over 32 changes can get back a cordon that ended more than 12 hours and 16 cordons ago. A new
field in the mark.
