# A deleted guest was listed while the ledger's disk was full

**Found by** the tester of the record, a model. Release 0.3.0 has it too.

**How it showed.** A deletion succeeded, and every list showed the guest as living until the disk had room.

**Cause.** The host's disk is enough to acknowledge a deletion, and lists read only the ledger.

**Fix.** A controller leaves out the guests that it knows their host to have deleted: from its own call, or from an inventory,
which also serves after a restart. Another controller of an etcd that serves reads and refuses writes knows only once it audits that host.

**Test.** `disks::a_deleted_guest_is_not_listed_while_the_ledgers_disk_is_full`.

**Cost.** None.
