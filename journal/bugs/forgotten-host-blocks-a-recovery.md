# A forgotten host blocked a recovery

**Found by** the tester of leads and known bugs, a model.

**How it showed.** Only a saved copy still named the dead source. `--powered-off` and `host retire` got `not_found`.

**Cause.** The view had no entry for such a host.

**Fix.** A lost guest's record makes one for the other host of its move.

**Test.** `a_host_that_only_a_saved_copy_names_is_known`.

**A twin** was behind `replay 91033389` of release 0.5.0. There the forgotten host had no part in the move, so nothing named it, and a recovery that called it powered off got `not_found`.
Such a word is now ignored. A misspelt name gets the refusal that names the host whose word is needed. `a_dead_host_that_nobody_remembers_blocks_no_recovery` has that case.

**Cost.** A misspelt name in `--powered-off` no longer gets `not_found`.
