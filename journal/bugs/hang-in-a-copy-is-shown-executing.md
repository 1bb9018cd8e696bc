# A QEMU that began to hang in a copy was shown as executing

**Found by** the tester who checks the record of requests, a model.

**How it showed.** The source's QEMU was stopped by a signal during its stream. The move aborted and was `done`. The VM showed `executing: true` for as long as the hang lasted, and `steps` then gained all of it.

**Cause.** The runner was stuck in `query-migrate`. No question was timed during a stream, since a stream that is not read keeps a sound QEMU from answering.

**Fix.** The questions around a stream are timed one by one, from the moment that the stream has failed. Its socket is shut by then, so it blocks nothing. The rule is then that of any other time: 3 s of silence.

**Test.** `runner::tests::a_hang_that_begins_in_a_stream_shows_once_that_stream_has_failed`, in the QEMU machine. It also checks that silence during the stream shows nothing.

**Cost.** A QEMU that needs over 3 s for an answer after an abort is shown as not executing meanwhile, and that question's time is left out of `steps`.

**During the move.** At first such a hang showed only once its stream had failed. Now a stream excuses silence only while QEMU writes to it, or
something that QEMU wrote waits to be read. The test is `a_hang_shows_during_a_stream_that_holds_nothing_up`.
