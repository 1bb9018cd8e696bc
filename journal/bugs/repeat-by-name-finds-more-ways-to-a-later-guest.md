# A repeat by name finds more ways to a later guest

**Found by** a tester of clients' records, a model, in [the second fix](repeat-acts-on-a-restored-or-rebuilt-namesake.md).

| It acted if | Cause | Fix | Test |
| --- | --- | --- | --- |
| Its `seen_epoch` lay within 2^32 of the later guest's epoch, as for one pair in 900 | The distance was to tell whose epoch it was. | The guest notes its first epoch. | `a_dated_repeat_acts_on_no_namesake_however_near_their_epochs_are` |
| A host died in the create of a guest between the two | Only a create asked, and only for the last guest. | A restart or `--afresh` without a copy asks too. If the last guest was lost and has left none, the earlier ones count. | `a_repeat_by_name_acts_on_no_later_guest_although_a_host_died_in_the_create_of_one` |
| It had an automatic id, 32 others had followed, and the guest had restarted | A restart forgot how many had left the list. | It keeps that count. | `a_restart_does_not_hide_from_a_namesake_that_automatic_ids_have_left_the_list` |
| It was a pause with a ttl, and the daemon restarted just after the deletion | The last reading stayed in that daemon. | A deletion stores and sends it at once. | `a_short_pause_just_before_a_deletion_is_not_repeated_although_the_daemon_restarts` |

**The tester's scripts,** in the order of the rows, are `repeat-with-seen-epoch-acts-on-a-namesake`, `repeat-acts-on-a-namesake-whose-create-met-a-dead-host`,
`automatic-repeat-acts-on-the-namesake-of-a-restarted-guest` and `repeated-pause-with-a-ttl-acts-on-a-namesake`. The last also has the case that is left, and still fails there.

**Cost.** A deletion may start a sync on five hosts, and does not wait for it. A create after a lost guest without requests asks about up to 64 earlier ones.

A short pause just before a power cut has [a file of its own](short-pause-is-repeated-on-a-later-guest.md).
