# A repeated `begin` handed out a host with a guest

**Found by** the tester of leads, a model, on 0.5.0.

**How it showed.** A host was handed out, uncordoned by force and given a guest. The runner's repeat was told to patch it.

**Cause.** A repeat returned before every check.

**Fix.** It gets `too_late` once the turn's cordon has ended, and `not_ready` while the host has an obstacle to a reboot.

**Test.** `a_repeated_begin_is_refused_once_the_turns_cordon_has_ended`, in the simulator.

**Cost.** Those two refusals.
