# A resume is told `lost`, and the guest comes back held

**Found by** the tester of clients' records, a model.

**How it showed.** A resume met the death of its guest and got a final refusal. The restart brought the hold back.

**Cause.** Only the router's slow path turned `lost` into a retryable refusal.

**Fix.** Every command does. For a guest that waits for an operator, `lost` settles no resume, as the CLI and the Rust client already
assumed. I tried to make it retryable there, but `Client::withdrawn` then waited for ever.

**Test.** `a_resume_that_meets_the_death_of_a_restarting_guest_is_not_told_to_give_up`.

**Cost.** A command for a guest that restarts is told to try again, where it was told `lost`.
