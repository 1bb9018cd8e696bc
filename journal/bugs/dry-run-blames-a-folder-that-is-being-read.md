# A dry run blamed a local folder that was only being read

**Found by** the second tester of patch nights, a model, as a lead.

**How it showed.** Twice a rollout's dry run exited with 1 and "has not read its local folder". The real run passed.

**Cause.** A new daemon's first heartbeat comes before its first reading of the folder.

**Fix.** A dry run waits for up to 3 s while a host is up, has no problem, and has not told of its folder.

**Test.** `a_dry_run_waits_for_a_new_daemon_to_read_its_local_folder`.

**Cost.** That wait. A folder that takes longer is still named, as the real run would name it.
