# A conversion imported no finished moves while the ledger had the old format

**Found by** the tester of tools, a model, as a lead. After an upgrade from 0.4.0 and a conversion to etcd in one step, `drain list` said "0 moved".

**Cause.** The [import](conversion-to-etcd-drops-the-event-log.md) began with the events, which wait for format 3. Under `upgrade_ledger = "never"`, or beside an old host, the moves waited too.

**Fix.** The moves come first.

**Test.** `a_conversion_keeps_finished_moves_while_the_ledger_has_the_old_format` in `testing/system/setup/released.rs`. It holds the format back with that setting, and runs no program of 0.4.0.

**Cost.** None. The test was seen to fail first.
