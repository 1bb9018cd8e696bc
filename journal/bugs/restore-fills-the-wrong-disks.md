# A restore's changes filled the wrong disks, or were refused for no reason

**Who found it.** Testers, which were models.

**How it showed.** `backup restore --vm` with `disk_edits` removed a disk, and each later disk got the data of the one before. `'{"nics": []}'`, the help's
own example, was refused for a hook's card. And a second VM kept the first's `hook_data`, so a routing hook could take the first's address.

**Cause.** The restore refused two keys by name, and paired images with disks by position. It also applied the rules for a VM that has a process and taps.

**Fix.** It compares the files before and after the change, and refuses any difference. `Vm::with_keys` applies a change without a living VM's rules. A second VM gets no hook data.

**Tests.** The three in `client/backup/restore.rs`.
