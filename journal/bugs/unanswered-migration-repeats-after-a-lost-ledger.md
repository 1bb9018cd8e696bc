# A migration that got `unreachable` moved its guest again after a lost ledger

**Found by** the model that made [answered migrations outlive the ledger](lost-ledger-repeats-an-earlier-migration.md).

**How it showed.** In the simulator, no carrier could be given a migration's request, so its caller got `unreachable`. The guest moved all the same, and later moved back.
The ledger was lost, and the repeat moved it once more.

**Cause.** Only the answer waited for a carrier. The move did not.

**Fix.** The source is told to send only once a carrier has the request. That runs beside the destination's preparation. If no carrier is reached, the move aborts at its deadline.
So a request that a lost ledger takes for new has never touched its guest.

Such a move can be listed before the ledger is lost, and its repeat then has another id. The test that was expected to fail compared those ids, for a move that had aborted before it began.
Its successor counts the guest's moves. Keeping the record out of lists would take a second write for each migration.

**Test.** `a_migration_that_got_unreachable_moves_its_guest_at_most_once_across_a_lost_ledger`, which was seen to fail first.
The simulator no longer excuses two ids for one request by a lost ledger alone.

**Failed attempt.** The request's entry was first read from the view, so a view that lagged held up every client's move, and `a_guest_moves_after_two_writes_while_the_view_stands_still` failed.
It now comes from the write itself.
That entry lacked the blanks that mark each write to the ledger, so carriers were given two that differed, and stored each.
`a_move_costs_few_threads_flushes_connections_and_files` failed with 428 flushes for its 326. The view now trims the blanks, but that left 383 to 438.

**The second write.** The request is offered twice, and an offer that came during the first write asked for another, although nothing had changed.
`exchange_record` now asks only for a change. That test's budget, which had been raised to 25 flushes a move, is 15 again.

**Cost.** A client's migration makes up to six more calls. It cannot begin while all its carriers are silent. Drains' moves pay nothing. The speed was not measured.
