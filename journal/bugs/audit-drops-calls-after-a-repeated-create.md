# The audit dropped calls after a repeated create

**Found by** repeating the audit's storm. The bug was in the judge, and not in the product.

**How it showed.** Judging one record ended in a `KeyError`, for a guest whose create had succeeded.

**Cause.** A guest that ran past its saved copy rightly goes back at its recovery, so the history drops its calls from then on. It took the guest from the subject
of the call that showed the saved copy. The repeat of a create shows one too, and has no subject. So all later calls without a subject were dropped: creates, moves,
drains and lists. Most rules then judged less than they should, and one crashed.

**Fix.** The guest is the one that the reply shows.

**Test.** The record that crashed is now judged whole.
