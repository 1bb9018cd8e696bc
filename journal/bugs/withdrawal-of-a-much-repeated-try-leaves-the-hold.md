# The withdrawal of a try that was sent often left the hold

**Found by** the tester who checks a record of requests, a model.

**How it showed.** One try was sent 300 times, or 20 times before 33,000 other commands. Its withdrawal got 200, and the guest stayed paused.

**Cause.** Past 16 deliveries a hold only counts them. A try's deliveries were found again by receipts, of which it had at most 256, and which leave the window.

**Fix.** The hold itself counts the deliveries of each try. The Rust client's tries are sent once, and are no longer given ids that look like a trip of a group.

**Test.** `a_try_is_withdrawn_whole_however_often_and_long_ago_it_was_sent` and `only_so_many_tries_stand_at_once` in `core/runstate/tests/tries.rs`.

**Cost.** These counts travel in the final pause, so a guest keeps at most 4,096. A further new `try_id` for a hold with 16 deliveries gets `overloaded`.
