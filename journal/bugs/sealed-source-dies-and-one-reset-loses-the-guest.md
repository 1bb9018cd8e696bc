# One reset lost the guest of a source that had died sealed

**Found by** the tester of leads, a model. The source's process died after its seal, and the page stream was reset. The move read
`aborted`, `lost`, though the daemon had the whole state and the destination every page.

**Cause.** Each new stream opened a lane to the dead process, and that error was final. The deadline and 3 s of retries would have
ended the sending too.

**Fix.** Once the state is sealed, a stream opens no lane and sets no dirty limit, and no timer ends the sending. A lost link
still calls the move off, so a living source takes its guest back as before. The sending ends when the source's mark is final, or
the destination has answered or has no use for the state.

**Test.** `the_state_of_a_source_that_died_sealed_outlasts_a_reset` and `..._outlasts_a_cut_and_the_deadline`, in the simulator's
scripts.

**Cost.** Such a source keeps its part, and the outcome waits, until the destination answers or is retired.
