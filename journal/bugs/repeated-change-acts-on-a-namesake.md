# A repeated change acted on a later guest of the name

**Found by** the tester of records, a model.

**How it showed.** `guest set` was repeated under its id after the guest had been deleted and its name used again. The new guest got the old one's rules and labels.

**Cause.** A change was remembered with the guest's rules, under its id, and those were deleted with it.

**Fix.** A deleted guest leaves the [digests](../digests-of-requests.md) of its changes for as long as its record lasts. The next guest of the name, or one that is booted in a lost one's
place, begins with them, and its host carries them. The repeat gets `too_old`.

Keeping the whole rules would have kept their restarts and spread group in force, and held up trimming. A plain merge of digests would never have dropped a request of a busy name.

**Test.** `a_change_that_is_repeated_by_name_leaves_a_later_guest_alone`, `the_repeat_of_a_change_by_name_leaves_a_later_guest_alone` and
`a_name_that_is_reused_all_the_time_keeps_each_request_for_its_time`.

**Cost.** Under a reused name, a new id can get `too_old` as it can after a lost ledger: 5 in 10,000 after 4,000 changes of the earlier guests.
