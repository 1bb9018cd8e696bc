# A repeat acted again after a busy night

**Found by** the tester of stress, a model, on 0.3.0.

**How it showed.** After 101,000 other migrations, the repeats of a move and of a create acted again, six minutes after they
had ended.

**Cause.** Beyond 100,000 finished records the oldest were trimmed early, whatever they were.

**Fix.** Only the moves of drains go early, since no request names one. Other records stay for `keep_finished`. At 250,000 of
them, creates and clients' migrations are refused as `overloaded`; drains and recoveries go on.

**Test.** The controller's `a_busy_night_trims_no_record_that_a_repeat_needs`.

**Cost.** The ledger can hold 350,000 finished records, and a client that makes more than 250,000 in 12 hours must lower
`keep_finished`.
