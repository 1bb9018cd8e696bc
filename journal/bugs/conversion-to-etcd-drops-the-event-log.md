# A conversion to etcd drops the event log

**Found by** the tester of upgrades, a model.

**How it shows.** After the conversion in etcd.md, events, past nights and finished migrations are gone.

**Cause.** The controller begins an empty ledger on etcd, and the hosts give back only what they carry. Nothing reads
`ledger.redb`.

**Test.** `a_conversion_to_etcd_keeps_the_event_log`, which is expected to fail.

**Open.** No fix was tried. An import would have to give each event a new cursor, since cursors hold the old ledger's revisions.
