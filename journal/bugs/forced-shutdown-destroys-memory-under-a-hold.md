# A forced shutdown destroyed memory under a hold, and the holder never learned

The tester of the core, a model, found this. A job's resume succeeded, though the VM had lost its power meanwhile.

**Cause.** A cut left callers' holds as they were.

**Fix.** The cut marks them as broken. They stay, so nobody can shed the hold of another, and each resume gets `hold_lapsed`.

**Test.** `a_hold_under_which_the_power_was_cut_ends_with_no_plain_success`.

**Cost.** A hold has a new field, `is_broken`, and such a holder's resume fails.
