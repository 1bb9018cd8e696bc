# Readers of events exhausted a controller's memory

**Found by** a tester, which is a model.

**How it showed.** 600 calls for 10,000 events each took a controller from 0.2 to 4.0 GiB.

**Cause.** Readers mostly wait, so they had no turns, and their pages were outside the budget for long lists.

**Fix.** A reader waits for a page of at most 100 events. If that is full, the long page is built in one of two turns, and sent within the budget.
A reader who gets no turn in 1 s, or no room, has the short page, whose `is_full` says that more follow. So a crowd slows readers, and refuses none.

**Test.** `a_crowd_of_readers_gets_few_long_pages_of_events_at_once_and_no_refusal`.

**Cost.** A long page reads its first 100 events twice. A client must go by `is_full`, and not by a page's length.
