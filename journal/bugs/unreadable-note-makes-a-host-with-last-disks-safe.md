# An unreadable note made a host safe

**Found by** the tester of disks, a model.

**How it showed.** A lost VM's only disk was listed as orphaned, and the drain succeeded.

**Cause.** The owner was sought by the name in the note.

**Fix.** It is found by the set's id, which the note's own name has. An unread note is `damaged`.

**Test.** `a_host_is_not_safe_without_a_sound_note_of_a_lost_vms_disk`.

**Cost.** Such a host is not safe to reboot until the note can be read, or the VM is deleted.
