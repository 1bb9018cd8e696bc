# Hung VM storage kept a daemon down

**Found by** the tester of VM operations, a model. With the storage under `vm_folder` hung, a restarted daemon never came up and logged
nothing. All its guests were unreachable, also those with no file there.

**Cause.** The daemon resolved each folder's links on its start-up path, without a limit, to see that it holds none of the host's own files.

**Fix.** It resolves each on a thread, and after 1 s warns and takes the path as written. That alone would let a link on late storage lead
into the host's data. So the supervisors' policy names the private folders, and a supervisor checks its folder again at every launch.

**Tests.** `storage_that_hangs_does_not_hold_up_the_offer` and `a_folder_that_has_come_to_lead_to_the_hosts_own_is_refused`. They came with the fix,
since a hung mount needs root; the tester's script showed the bug before.

**Cost.** A start takes 1 s more for each hung folder, and leaves a thread waiting on it.
