# The census dropped a silent host's hold

Found by a model that fixed [the oldest hold](census-hides-the-oldest-hold.md). Three heartbeats after a host fell silent, its holds left the census,
though its guests stayed paused. Unless Prometheus still reached the host itself, `HoldForgotten` ended.

**Cause.** A controller counted only hosts that it had heard lately, so that a host which had gone to another controller left no old hold behind.

**Fix.** The controller that keeps the host keeps its last hold, while the ledger has that guest there and not lost. The age stands still: the hold may have
lapsed, or ended with the machine, so a silence starts no alert.

**Test.** `monitoring::the_census_names_a_silent_hosts_hold_until_the_host_says_that_it_has_ended` among the cluster tests.

**Cost.** None. Holds are not in the ledger, so this one is forgotten if that controller restarts or loses the host.
