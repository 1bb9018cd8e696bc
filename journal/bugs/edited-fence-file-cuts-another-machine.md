# An edit of the fence file cut another machine

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A silent host's entry got another host's address while the controller searched for it. That other host lost its power.

**Cause.** "Off" looked the switch up again after its UUID had been checked.

**Fix.** One value serves the check and the cut, inside a [warrant](../warrants.md). Any change of the file calls the cut off.

**Test.** `an_edit_between_the_check_and_the_cut_sends_no_off_to_another_machine`, on a lab with the real agent.

**Cost.** An edit of the fence file calls off a cut that is under way, even an edit about another host.
