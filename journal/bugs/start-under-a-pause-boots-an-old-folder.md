# A start under a pause booted an old folder

**Found by** a model that read how [local folders are dated](../dating-local-disks.md).

**How it showed.** A stopped VM was paused and started. Its folder was put back to before its last run, and the pause ended. The old disk booted.

**Cause.** The daemon checks the folder at the start, but the VM opens its files only when it boots.

| Option | |
| --- | --- |
| Start QEMU at once, so that it has the files | A copy over those files would still boot. And the pause may be that of a job which is at work on them. |
| Check again at the resume | A time to live ends a pause without the daemon. |
| Fail if the images have changed since the start | It also refuses work with `qemu-img`. |
| **Tell the supervisor the start's tick** | Chosen. It reads the note once the files are open, and the start fails if that is older. |

**Test.** `a_start_that_a_pause_puts_off_boots_no_folder_that_has_gone_back_meanwhile`, which was seen to fail first.

**Left.** A supervisor of 0.5.0 does not know the call. A move gives the VM a QEMU early, and from then on it has its files open, as any paused VM has.

**Cost.** A new call to the supervisor, `RequireFolder`, and one read of the note at each start. A current copy that is put back under such a pause fails that start too; the next one boots it.
