# A job that outlives a rotation keeps its hold

**Open. Found by** the tester of the fixes to keys, a model.

**How it shows.** `guest pause --ttl forever -- CMD` runs through `keys rotate` and `keys finish --drop-tokens`, and its folder keeps the old `ca.pem`.
The guest stays paused after the job. The CLI fails, and prints the command that ends the hold.

**Cause.** The job's open connection still works, and its resume gets `unauthorized` there. That connection would be granted the withdrawal.
But `Hold::resume` does not wait for one, and leaves it to a new process, which cannot verify the controller's new certificate.

**Way around.** Give every client the new `ca.pem` before `finish`, as [the manual](../../docs/keys.md) says. A hold with a ttl lapses by itself.

**Fix.** None has been tried.

**Test.** `so_does_one_whose_folder_keeps_the_old_authority` in `testing/system/setup/outliving.rs` is marked. The test before it shows that the hold ends with the new `ca.pem`.
