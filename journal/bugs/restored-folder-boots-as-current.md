# A folder that was put back booted as current

**Found by** a model that read the known issues, and ran this one.

**How it showed.** A running VM's local folder was copied, and put back 20 s later. It read `current`, and booted without 80 flushed writes.

**Cause.** Only a [tick](../dating-local-disks.md) outdated a copy, and those are five minutes apart. The wrong guess was that such a folder looks like one after a power cut. Its files are others.

**Fix.** While a VM may run, its note has the [identities](../image-identity.md) of its files. If they differ, the copy is `in_doubt`.
The end of a run clears them with half a tick, and a reply that shows the VM stopped waits up to 1 s for that. This replaces the host's own list of runs, and all guesses about when one ended.

| Tried on paper | Why not |
| --- | --- |
| The images' births alone | `cp -a` writes over the files that are there, which keep theirs. So the mark's time of change counts too. |
| The note's own birth alone | `rsync` skips a note that has not changed. |
| Ending a run without a tick | A restore may bring the note first. The daemon would end that run again, and the old images would follow. |

**Tests.** `a_restored_folder_that_lacks_only_a_minute_of_its_vms_run_boots_once_it_is_accepted` and its neighbours in the simulator, of which three were expected failures.
`a_running_vms_folder_that_is_copied_back_over_its_files_boots_only_once_accepted` has real files.

**Cost.** A copy that was made before the host saw the VM stop must be accepted, even if it lacks nothing. So must an image that was replaced under a running VM.
A stop writes the note once more, and each measurement of the folder looks at two more files for each VM.

A `chmod` or `chown` of the mark while a VM runs had the same effect after a power cut, and [no longer has](gaps-in-the-identities-of-images.md).

**The lab's power cut was wrong.** It set every file's permissions again, and made a new file for each rename that it undid. Three cases of the fault table took that for a restored folder.
A real cut does neither, and now the lab's does not.

**Left.** A volume that is rolled back, or an image that alone is overwritten in place, keeps its identity. Only ticks show those.
