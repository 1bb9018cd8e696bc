# An older repeat acts again after a restart

**Found by** a model that reviewed the first fix, and then by the load and checker of the tester of clients' records, a model.

**How it showed.** Three of 30 pauses that were repeated across a restart took new holds. So did a reboot that 32 others had followed.

**Cause.** A successor inherited only the last 32 or 256 digests.

**Fix.** Older digests go into [a filter](../what-a-successor-inherits.md) that is copied with the stops.

**Test.** `a_repeat_does_not_act_after_a_restart_however_many_commands_have_followed_it`, and `no_repeat_acts_after_restarts_and_few_new_requests_are_refused`.

**Cost.** The copies of a guest that gets many ids of callers' own grow by up to 14 KiB, or by four times that after days and a restart. After a restart it may refuse new ones.

**A first try** left snapshots out, and the next run of that load took one twice.

It left two more bugs: [full filters](restart-after-a-flood-refuses-new-ids.md), and [a snapshot just before a power cut](snapshot-is-taken-again-after-a-power-cut.md).
