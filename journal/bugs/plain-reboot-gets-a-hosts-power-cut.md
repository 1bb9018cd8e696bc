# A plain reboot got a host's power cut

**Found by** a tester, which is a model. An empty host was fenced 25 s into `systemctl reboot`. A host with a VM often left its drain `blocked`, and its last comparison `not_made`.

**Cause.** The daemon exited on SIGTERM, before any controller had heard of the shutdown or of the move's end.

**Fix.** In a shutdown it first sends heartbeats until one is answered with `may_go_down`: the ledger has the shutdown, agrees on the guests, and awaits nothing of a move or drain. Such a host is not missing either.

**Test.** `a_host_that_has_taken_its_leave_is_not_missing`.

**Cost.** A shutdown takes up to 10 s longer if no controller answers, or only one of 0.6.0.
