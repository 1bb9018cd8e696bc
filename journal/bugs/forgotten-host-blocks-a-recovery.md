# A forgotten host blocked a recovery

**Found by** the tester of leads and known bugs, a model.

**How it showed.** Only a saved copy still named the dead source. `--powered-off` and `host retire` got `not_found`.

**Cause.** The view had no entry for such a host.

**Fix.** A lost guest's record makes one for the other host of its move.

**Test.** `a_host_that_only_a_saved_copy_names_is_known`.
