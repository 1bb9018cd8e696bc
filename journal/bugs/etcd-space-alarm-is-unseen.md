# etcd's space alarm was neither shown nor ended

Found by the tester of reports from the field, a model. After the store had met its quota once, all gauges were green,
and a controller that restarted served nothing until somebody disarmed the alarm.

**Cause.** Nothing read etcd's alarms. The alarm refuses a new connection's knock, while etcd lets nested writes
through.

**Fix.** The supervisor looks every 2 s. On its own member's alarm it compacts, defragments and disarms, and tries less
often if that does not help. Controllers log an alarm and show `ledger_alarm`, for which there is an alert.

A knock that the alarm refuses is [sent again nested](controller-cannot-start-under-a-space-alarm.md).

**Test.** `returns::a_store_that_is_full_of_old_values_is_made_to_take_writes_again` and
`returns::controllers_see_the_alarm_of_a_full_store` in `engine/etcd`.

**Cost.** A member serves nothing while it defragments. On an etcd of the operator's own, ending the alarm is theirs.
