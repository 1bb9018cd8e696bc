# A long rebalance gave a silent host up at once

The second tester of patch nights, a model, found this. It waited for 2.4 s, and not for 30 s.

**Cause.** The wait counted from the last plan that had the host.

**Fix.** It counts from the first plan that lacks the host.

**Test.** `a_hosts_silence_is_not_counted_from_the_last_plan`.

**Cost.** A new controller counts anew.
