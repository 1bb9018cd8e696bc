# A raised uplink slowed a copy

**Found by** the tester of the operator's tools, a model, in [the fix for a lowered uplink](lowered-uplink-is-given-to-each-copy.md).

**How it showed.** One fast and seven slow hosts of a rack were draining when its uplink was raised from 40 to 50 Mb/s. The fast copy fell to 12.5 Mb/s, and missed its deadline.

**Cause.** Every change of the rate gave each source an equal share, whatever the old rate was and whatever the others could use.

**Fix.** A raise tells no source. After any other change, a path that can use less than its share leaves the rest to the others.

**Failed attempt.** The first fix compared with the stored rate, so the repeat of a raise slowed the copies. The tester of the fixes found that. The record now says that it was raised.

**Tests.** `a_raised_uplink_slows_no_copy` and `a_copy_gets_the_share_of_a_lowered_uplink_that_slow_hosts_leave`, in the simulator.
