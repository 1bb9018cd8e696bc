# One damaged record hid every saved copy on its host

**Found by** the tester who reviewed the code, a model, on 0.3.0.

**How it showed.** With one guest's `.recoveries` file cut short, another guest's whole copy was never shown, and the host
had no problem.

**Cause.** Any error in reading a record failed the whole listing, which then counted as unread.

**Fix.** Damage concerns its own guest alone. The host still reports that copy, refuses its recovery as `invalid`, and has
the problem `damaged_copy`.

**Test.** `recovery::last_copies::one_damaged_record_hides_no_other_guests_copy`.

**Cost.** Like any problem, it keeps new guests off the host until it is mended.
