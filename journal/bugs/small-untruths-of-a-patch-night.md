# Small untruths of a patch night

**Found by** a tester, which is a model. A retry was logged as a halt. A planned reboot counted its pinned VM in `guests_lost`. A start that was refused as not `retryable` acted on its repeat. An urgent drain waited for the notice of a guest that it moved to make room.

**Cause.** The halt was judged by the count from before the edit. The census lacked the log's exception. The refusal comes before the guest's receipts. Haste was judged by the guest's own host.

**Fix.** Each now asks the right one, and the refusal is `retryable`.

**Test.** `a_retry_that_ends_a_halt_is_logged_as_a_resume` and `a_start_that_a_patch_keeps_back_may_be_repeated`. `a_vm_that_stays_through_a_reboot_is_never_counted_as_lost`. The notice has no test in the project.

**Cost.** `guest start` repeats its call for a while before it gives the refusal.
