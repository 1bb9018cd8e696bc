# An etcd member that died under its space alarm could not be replaced

**Found by** the tester of the operator's tools, a model.

**How it showed.** Its replacement said "replacing the member" for ever, and the alarm never ended.

**Cause.** A fix of this round had the new member write its predecessor into etcd before removing it. The alarm refuses that write, and ends only
with the removal.

**Fix.** The write is nested, which some versions of etcd let through. If it fails under an alarm, the member notes its predecessor on its own
disk alone, and goes on.

**Test.** `remnants::a_member_that_died_under_its_space_alarm_is_replaced_and_the_alarm_ends` in `engine/etcd`.

**Cost.** Where the write is refused, a later member does not learn of this predecessor. After a restore from before both replacements it
refuses to start, and says how to overrule that.
