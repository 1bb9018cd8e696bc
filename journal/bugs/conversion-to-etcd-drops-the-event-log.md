# A conversion to etcd dropped the event log

**Found by** the tester of upgrades, a model. After the conversion in etcd.md, events, past nights and finished migrations were gone.

**Cause.** The controller begins an empty ledger on etcd, and the hosts give back only what they carry. Nothing read `ledger.redb`.

**Fix.** A controller on etcd that finds that file packs its events anew, and stores them under keys of their own. Their cursors get revision 0, since
the old revisions would lie among the new. They do not count towards the log's bound, and go when its first segment does.

It also copies the records of finished moves that are younger than `keep_finished`, in place of any that was rebuilt from a host's word.
They are marked, so that they are neither logged nor counted twice. At first they stayed behind, and the tester of this fix, a model, found "guests moved 0" in a past night's report.

**Tests.** `a_conversion_to_etcd_keeps_the_event_log` and `a_conversion_to_etcd_keeps_finished_moves_and_their_counts`.

**Cost.** The copied records last up to twice as long. A reader with a cursor of the old ledger is told of a `gap`, and goes on from that time.
A controller of 0.5.0 does not show the imported events, and logs the imported moves a second time.
