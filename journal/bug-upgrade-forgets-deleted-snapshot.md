# Open: the upgrade forgets that a snapshot's request was answered

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A snapshot was taken and deleted under 0.2.1. After the upgrade, its repeat took another.

**Cause.** A missing file is taken for a try that failed unless the guest has a closing receipt, and 0.2 wrote none.

**Fix.** None yet. A capture of a version 1 process could count as closed.

**Test.** None yet, since the harness for clusters has no guest process of 0.2.
