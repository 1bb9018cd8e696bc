# A repeat by name still acts on a later guest

**Found by** the tester of clients' records, a model, in the fix of [the plain case](repeat-by-name-acts-on-a-later-guest.md).

| It acted if | Cause | Fix |
| --- | --- | --- |
| The later guest was restored from a snapshot | That start dropped what it was to inherit. | It takes that too. |
| The id was automatic | Only callers' own ids were passed on. | So are the last automatic ones. If there were more, one that is dated before the later guest gets `too_old`. |
| The guest was deleted just after the request | Its last state was never noted. | A deletion reads that first. |
| The ledger had been rebuilt | The last deletion was chosen by revision. | Each guest counts those before it, and the controller compares up to 64. |

**Tests.** `no_repeat_under_an_automatic_id_acts_on_a_later_guest_of_the_name`, `a_repeat_just_before_a_deletion_acts_on_no_later_guest_although_the_ledger_is_lost`
and `a_repeat_by_name_does_not_act_on_a_guest_that_is_restored_under_that_name`.

**Cost.** One more call to the process in a deletion, and up to 320 calls in the first create of a name after a lost ledger. Under a name that has had over 32 automatic
ids, the repeat of one that never arrived needs a `seen_epoch`.
