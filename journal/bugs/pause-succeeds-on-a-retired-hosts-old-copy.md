# A pause succeeds on a retired host's old copy

**Found by** the tester of earlier leads, a model.

**How it showed.** A job paused its guest through the retired host and exited with 0, while the real guest ran.

**Cause.** Commands never asked whether the host had been given up.

**Fix.** A host that knows of its retirement, or whose copy bears a stray's hold, answers commands with `not_here`. It still shows and
deletes the copy, and an administrator can end that hold.

**Test.** `an_old_copy_on_a_retired_host_takes_no_callers_pause`.

**Cost.** None. A retired host that no controller reaches cannot know, and still serves.

The tester's script no longer gets that far. Its controller shares the host's machine, finds the guest's process there, and rightly refuses the retirement.
