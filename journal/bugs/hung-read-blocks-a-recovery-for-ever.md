# A hung read blocked a recovery for ever

**Found by** a tester, a model. Its script was lost, and the bug was staged again with a pipe in place of the file.

**How it showed.** The new guest's process hung while it read the saved copy. It counted as a living copy, so every other recovery was refused.

**Cause.** A launch had no limit, since a slow disk may take any time.

**Fix.** The driver ends a launch whose processes have used no CPU time, touched no new page and read no byte for 30 s. It waits 10 s for them to go, since a killed process runs no guest.
The file stays, and the recovery tries another host. Creates, restores and moves launch the same way.

**Test.** `a_launch_is_given_up_if_its_file_hangs_and_not_if_it_is_slow`.

**Cost.** A disk that stalls for longer and then answers costs a repeat of the call.
