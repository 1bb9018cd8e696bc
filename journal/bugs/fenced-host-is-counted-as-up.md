# A fenced host was counted as up

**Found by** the tester of clients, a model.

**How it showed.** Once a dead host was known to be off, `hosts_up` rose again, in the metrics, the census and the live page.

**Cause.** The figure was all hosts less the silent ones, and a fenced host is not silent.

**Fix.** The view counts the hosts that are up.

**Test.** `the_census_does_not_count_a_fenced_host_as_up`.

The tester's script no longer stages this. Its machine only loses its daemon, and still answers at its address, so `host fence --powered-off` is rightly refused.

**Cost.** `hosts_up` is lower while a host is fenced. No key is new.
