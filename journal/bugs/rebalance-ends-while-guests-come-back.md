# A rebalance ended while guests were coming back

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**Cause.** It waited for silent hosts, but not for their guests. One that was yet to be restarted counted nowhere, so the hosts looked even, and the command exited with 0.

**Fix.** A lost guest that will return by itself gets the same 30 s as a silent host, and is then named in `given_up`.

**Test.** `a_rebalance_waits_for_a_guest_that_is_coming_back` and `a_rebalance_names_a_guest_that_takes_too_long_to_come_back`.

**Cost.** A guest that keeps dying makes a rebalance of its host take 30 s longer, and exit with 1.
