# The old copy of a deleted guest is never paused

**Found by** the tester of fencing, a model.

**How it showed.** A guest was restarted beside its old copy, and then deleted. The old copy ran on once its host was heard.

**Cause.** The rule for strays wanted a living record or a grave.

**Fix.** Any record of a later recovery makes a stray, whether it lives, is lost or is deleted.

**Test.** `a_copy_from_before_a_restart_is_a_stray_whatever_has_become_of_the_guest`.

The tester's script no longer gets that far. Its controller shares the host's machine, finds the guest's process there, and rightly refuses the `--powered-off`.

**Cost.** None known. No field or refusal is new.
