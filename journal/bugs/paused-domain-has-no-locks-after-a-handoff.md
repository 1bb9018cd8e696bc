# A paused domain has no locks after a handoff

**Found by** a tester, which is a model, on 0.6.0. After an export of a paused VM, a second VM booted its disks, and the first later found about 700 wrong blocks. An undone import left the same. A restarted daemon also resumed a domain that its user had paused.

**Cause.** QEMU takes its images only when it runs. The rules had one state for a user's pause and a stream's.

**Fix.** A domain whose images are inactive is `Unlocked`. It is resumed or told to take them. Any other pause is its user's, and stays.

**Test.** `a_users_pause_outlasts_a_daemon_that_dies_in_a_handoff_and_keeps_its_locks`, and the model's planted `never-locks`.

**Cost.** One more question to QEMU in an export's pause. A VM with no image at all cannot show that it has run, so a restarted daemon still resumes it. After an undone import QEMU still refuses to save a paused guest until that has run.
