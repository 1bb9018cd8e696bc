# `host recover` said "no lost guest" over dead ones

**Found by** the tester of the operator's tools, a model, on 0.3.0.

**How it showed.** After a power cut with one host still down, it exited with 0 and started nothing, even with `--excuse`.

**Cause.** It listed guests that were known to be lost, and dropped the list's `awaited`. None is known to be while a host is
awaited.

**Fix.** It is refused while an awaited host is not excused, or the host itself is silent. It asks after each of the host's
guests, and tries every one that does not answer.

**Test.** `afresh::recovering_a_host_says_whom_it_waits_for`.
