# One Ctrl-C killed a patch behind tee

**Found by.** The tester of patch nights, a model.

**How it showed.** With `2>&1 | tee`, Ctrl-C ended `tee`, and the command died at its next write.

**Cause.** Commands wrote straight to the runner's standard error.

**Fix.** If that is a pipe, they write to a relay that discards what it can no longer pass on. The relay is a process in
a group of its own. A thread would have made commands die with their runner.

**Test.** `cluster::runners::a_patch_goes_on_when_an_interrupt_ends_the_reader_of_its_output`.
