# A host stayed safe once its last disks were listed

**Found by** the tester of patch nights, a model.

**How it showed.** The volume was mounted after the verdict, which then stood.

**Cause.** A safe host was not judged again.

**Fix.** Each answer and each round of the host's chore looks for last copies. See [missing folders](../missing-folders.md).

**Test.** `an_outdated_disk_keeps_its_host_unsafe_once_the_later_ones_host_is_silent`, which gives a safe host a copy.

**Cost.** Each such answer and round looks for last copies. Not timed. A host can cease to be safe.
