# A data folder that was not mounted hid a last copy

**Found by** the tester of leads and known bugs, a model.

**How it showed.** The keeper was safe, and the guest could be booted afresh.

**Cause.** The ledger dropped a saved copy that its host did not report.

**Fix.** It does so only on the word of the same data folder. See [missing folders](../missing-folders.md).

**Test.** `a_last_copy_stays_listed_while_its_host_lacks_its_data_folder` and `a_last_copy_in_a_missing_data_folder_is_given_up_only_on_purpose`.

**Cost.** Such a guest cannot be booted afresh until the folder is back, or the copy is deleted. Its record has a new field, `saved_in`.
