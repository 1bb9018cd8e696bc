# The copy's property test failed now and then

**Found by** a fixer, a model, in a run of the transfer crate's tests.

**How it showed.** `a_copy_is_exact_or_ends_by_its_deadline` drew link faults under which a copy ended after its deadline. The code from
before that day's changes failed on the same case.

**Cause.** The test was wrong. The sealed state may be the guest's last, so `hand_over` goes on past the deadline by design.

**Fix.** The test asks that the seal comes by the deadline, and that no time after the deadline is spent outside `hand_over`. The
failing case passes that, and so did 60,000 others.

**Cost.** None.
