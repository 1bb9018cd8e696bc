# The space alarm of a former etcd member stood for ever

**Found by** the tester of etcd and tokens, a model.

**How it showed.** A member raised the alarm, lost its disk, and rejoined under a new id. `ledger_alarm` stayed 1.

**Cause.** etcd keeps the alarms of removed members, and each supervisor looked only for its own.

**Fix.** Each also ends the space alarm of any id that is not a member's.

**Test.** `returns::the_space_alarm_of_a_member_that_is_gone_ends` in `engine/etcd`.

**Cost.** None.
