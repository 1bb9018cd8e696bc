# Graves: the deletions of lost guests

A host witnesses the deletion of a living guest, and gives it back to a ledger that forgets. A lost guest has no host, so
its deletion was only in the ledger. An old disk undid it, and so did the keeper of a saved copy that returned after the trim.

Such a deletion now writes a grave, an entry of the signed record, and is acknowledged when a host has that on disk. A grave
that comes back deletes the guest's record. While it exists, no saved copy and no missing process makes the guest lost again.

| Considered | Why not |
| --- | --- |
| Telling the guest's last host | It is often dead or retired. |
| Keeping the deleted record until the keeper has heard | It does not outlive the ledger. |
| Trimming graves by age | Hosts would give them back, unless every controller's clock agreed. |
| Keeping all for ever | In a small cluster every host carries all entries, and rewrites them with each note. |

So graves are numbered. Beyond 1,024 and 16 for each host, the oldest go once they are `keep_finished` old, and a ledger that
has that many takes back no older one. A grave of a guest with a saved copy is never trimmed: its keeper may be retired, and
be repaired months later. Those need a machine's death in a switch-over, so they are few.

A grave ends no process. If an excused host returns with the guest running, it is listed again, and can be deleted again.
If it dies first, it is deleted, and not lost.

A controller of 0.3.0 skips graves, and leaves them on the hosts.
