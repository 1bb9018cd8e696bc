# An abort at the deadline took no step towards the ceiling

This was a known issue of 0.5.0. The next try had the same limit.

**Cause.** The step depended on the words of whichever node gave its reason first.

**Fix.** The source's typed cause is recorded even if it comes after the abort. A missed deadline counts if the guest wrote at
half the copy's rate or more.

**Test.** `a_missed_deadline_raises_the_limit_only_if_the_guest_outwrote_the_link`.

**Cost.** An attempt's record and a source's report have a new field, `shortfall`. A late one takes one more write.
