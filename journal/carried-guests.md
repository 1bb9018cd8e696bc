# Guests that outlive their host and the ledger

Only the ledger and a guest's own host knew that it existed. One machine that was both took the definitions with it, and so did a power cut
just after an arrival. Simulator scripts showed each case.

| Option | Trouble |
| --- | --- |
| A host's entry lists its guests, or a guest's entry has its place | Each of 45,000 moves a night changes six or twelve hosts' notes. |
| An ordinary entry for each guest | A second copy of 600,000 definitions in each controller. A rebuilt record lacks the request's terms, so every entry would differ after a lost ledger. |
| **An entry whose label depends on the id alone** | It cannot say where the guest is. |

Only the last was built. The costs are counted, not measured. The view keeps a place and a digest for each guest. A create makes one signature and up to six calls,
and waits for the first disk. A host of the full fleet carries about 90 more entries. A move costs nothing.

Entries are taken back at the end of a gathering, and only for guests that no inventory has shown. Taking them at each host's first answer would write nearly every guest twice.
The price is one more call to each host after a restart of the ledger.

A guest that comes back so may have moved since its entry was signed. It shows `host_unknown`, unless its last known host is the only one that has not answered.
The same mark replaces the wrong host that an old ledger disk gave a lost guest.

Only a guest that has started gets an entry. So a name without one is of a create that was never answered, and no longer raises `guests_unknown`.

I had meant to drop that flag for an empty ledger too. But a controller that is cut off with one host makes guests that nobody else carries, and the others
cannot tell that this has happened.

A wrong guess: a create that met such a guest's name first got `already_exists`. The silent host may have deleted the guest, so the create waits.

Another: I took a carried entry for proof that its guest was not deleted. A tester, a model, deleted a guest while its only carrier was off, and `host recover` then booted it.
Trusting only carriers whose daemons had run on would miss one that was cut off, which sees just what it would if the ledger had died. So a guest whose death no host reports
shows `maybe_deleted`, and its recovery takes the operator's word.

The same tester found that every create failed while the only other host was heard but could not be called. Carriers that answer no call for 3 s now count as down.
