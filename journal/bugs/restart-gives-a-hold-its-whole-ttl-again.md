# A restart gives a hold its whole ttl again

**Found by** the second tester of clients' records, a model. It was never released.

**How it showed.** A hold of 40 s lasted for 64 s, after a neighbour was retired and the guest died.

**Cause.** A keeper counted a copy's age from when it got it, and a copy that was sent again still had its first clock.

**Fix.** A copy is aged as it is sent. A new daemon replaces one whose clock is over a second behind the guest's.

**Test.** `new_daemons_give_a_hold_no_more_time`.

**Cost.** A new daemon may send such copies once more. Not timed.
