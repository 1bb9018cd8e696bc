# A hung disk held its callers for ever

**Found by** the design review, a model, by reading 0.3.0.

**How it showed.** Each caller of `Disk` had to remember a limit, and a dozen did not. Some held a host-wide lock meanwhile.

**Cause.** `FileDisk` had none.

**Fix.** Each call is given up after 2 minutes. Its thread goes on, so a rename or a removal could land after a later one, and bring
back old notes or an old claim. Until such a call has ended, all others therefore fail at once. A file is flushed in a call of its own,
so one that was given up there never appears. A snapshot that meets the limit is `unreachable`, since its outcome is unknown.

**Test.** `disk::calls::tests::a_call_that_hangs_is_given_up_and_only_a_change_holds_up_the_others`.

**Cost.** One more thread's start for each file.
