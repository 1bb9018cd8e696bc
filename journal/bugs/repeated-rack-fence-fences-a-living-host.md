# A repeated `rack fence` fenced a living host

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** The request was repeated when another host of the rack was cut off. That one was fenced, and its guest ran twice.

**Cause.** Each try chose the hosts that were silent just then.

**Fix.** The request is [recorded and carried](../warrants.md) before it acts. A repeat only finishes the hosts of the first try.

**Test.** `a_repeated_word_on_a_rack_fences_no_other_host`, in the simulator.

**Cost.** A rack's fence first records how many hosts it chose, and waits for another host's disk. Not timed.
