# A removed runtime folder was never made again

**Found by** the tester of leads, a model. After the host's folder in /dev/shm was removed, no guest could leave or arrive until
the daemon restarted.

**Cause.** The folder was made only at a start.

**Fix.** The daemon makes and locks it again when a mark cannot be stored, and looks every 2 s for the sake of its notes. It does
not if the name is taken, or another daemon of the host has made a folder.

**Test.** `a_runtime_folder_that_was_removed_is_made_again`.
