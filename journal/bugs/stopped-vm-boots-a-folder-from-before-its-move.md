# A stopped VM booted a disk from an earlier stay

**Found by** the tester of disks, a model.

**How it showed.** A VM moved away and back, and was shut down. Its host's local folder was restored to before that, and `guest start`
booted it.

**Cause.** A start opens the files by name, and only recoveries compared their note with the guest's generation.

**Fix.** The daemon reads the note anew before it lets a stopped VM start, reboot or move. One that is older or missing refuses that.

**Test.** `a_stopped_vm_neither_starts_nor_moves_with_a_folder_from_an_earlier_stay`.

**Cost.** Such a start waits for one read of the folder.
