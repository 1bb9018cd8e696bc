# A VM's move never survived a lost link

**Found by** the tester of VMs, a model. After a cut of 1.5 s the link was dialled again, and the move aborted with "A Tokio 1.x context was found,
but it is being shutdown".

**Cause.** The destination opened its pipe to the supervisor inside the first connection's runtime, and registered it there. That runtime ends with
its connection, and the pipe is kept for the next.

**Fix.** The pipe belongs to no runtime. A call that would block registers it with the caller's, for that wait alone.

**Test.** `a_vms_stream_goes_on_after_a_cut_at_any_stage` resets the link at three places of the stream and at five steps of the handoff, and compares memory.

**Cost.** Four more system calls for each wait on a pipe. Not measured.
