# A repeated change acted on a later guest of the name

**Found by** two testers of records, which are models. The second also showed it after `recover --afresh`.

**How it showed.** `guest set` was repeated under its id after the guest had been deleted and its name used again. The new guest got the old one's rules and labels.

**Cause.** A change was remembered with the guest's rules, under its id, and those were deleted with it.

**Fix.** A deleted guest leaves the [digests](../digests-of-requests.md) of its changes for as long as its record lasts. The next guest of the name, or one that is booted in a lost one's
place, begins with them, and its host carries them. The repeat gets `too_old`.

No host carries the digests while the name is free. So for 12 hours after the ledger has lost writes, a change by the name of a deleted guest is refused, and must give the id.
The deletions that hosts carry have a hash of the name, since the guest's own host may be gone.
Having the last host carry them would have failed whenever that host is away, and controllers of 0.5.0 would have told it to drop them.

Keeping the whole rules would have kept their restarts and spread group in force, and held up trimming. A plain merge of digests would never have dropped a request of a busy name.

**Test.** `a_change_that_is_repeated_by_name_leaves_a_later_guest_alone`, the two after it, `the_repeat_of_a_change_by_name_leaves_a_later_guest_alone` and
`a_name_that_is_reused_all_the_time_keeps_each_request_for_its_time`.

**The second tester's script** is `repeated-change-of-rules-acts-after-afresh-or-on-a-namesake`.

**Cost.** Under a reused name, a new id can get `too_old` as it can after a lost ledger: 5 in 10,000 after 4,000 changes of the earlier guests. Each carried deletion is about 28 bytes longer.
The refusal by name after a lost ledger also meets new ids, so `a_new_change_by_a_reused_name_is_taken_after_a_lost_ledger` is expected to fail.
