# The reserve of threads was too small to send a large guest away

**Found by.** The tester of stress, a model.

**How it showed.** On 32 cores with 35 threads left, every move of a 3 GiB guest aborted.

**Cause.** It asked for 20 streams of two threads each, and one that got no lane failed them all.

**Fix.** A stream that fails before its welcome has taken no work, so the copy goes on without it unless it was the
last. After a refused lane, the next streams take no threads of their own in the daemon.

**Test.** `limits::a_guest_that_has_a_thread_for_one_lane_alone_moves` in `engine/transfer`, for either host.
