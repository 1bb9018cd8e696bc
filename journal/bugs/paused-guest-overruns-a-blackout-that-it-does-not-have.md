# Open: a paused guest overruns a blackout that it does not have

**Found by** a tester of the record of requests, a model, in the script of this name.

**How it showed.** A paused or suspended VM moved to a near host under a `max_blackout` of 5 ms. The move aborted for an overrun, though its guest would not have run anyway. A higher limit moves it.

**Cause.** Its final pause gets more time only if the round trip alone rules the limit out.

**Weighed, and not built.** It could be treated as a stopped VM is, whose final pause may last until the deadline. But a resume in that pause would then wait far beyond the limit, and a job's hold ends much more often than a stopped VM is started.
The limit would have to begin at that resume, on the source, while the guest is sealed and takes no command.

**Test.** `a_suspended_guest_moves_although_its_final_pause_is_slow`, which is expected to fail.

**Cost.** None, since nothing was changed.
