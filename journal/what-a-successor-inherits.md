# What a successor inherits

## The problem

A restart keeps a guest's id, so callers go on as if it were the same guest. It kept only its lasting stops. Repeats acted again, holds with a ttl
vanished, and each way back had its own idea of which copy of the stops was the latest.

## Options

| Option | Why not |
| --- | --- |
| Copy every receipt, or its digest | A guest has up to 16 MiB of digests, and each copy goes whole. |
| Only refuse an old `seen_epoch` | The CLI sends none, and a daemon then retries with the present epoch. |
| Let the daemon note the ids | They would have to travel in each move, beside the authority that already does. |
| Copy each pause before its answer | A short pause would wait for three disks, though most guests never come back under their ids. |
| Refuse every id that is not listed | After 33 reboots, no caller could use an id of its own for 12 hours. |

## The choice

`Stops` is the one record, and it travels at two speeds.

| Before the answer | Within 1.5 s |
| --- | --- |
| Lasting stops, and the end of any stop that was copied | |
| Holds with a ttl, if the guest would come back under its id | Other holds with a ttl |
| Digests of the last 32 reboots, suspends, shutdowns and starts | Digests of the last 256 other ids that callers chose, and of 32 more |

The digests are part of the authority's state, so one reading has an effect and its id together. A successor files them as receipts, which every
release carries through a move. Holds with a ttl never mark a copy as busy, so short pauses do not get a guest held after a site's power cut.

A caller's id that leaves its list goes into a Bloom filter, of 2 KiB for the first list and 8 KiB for the second. Snapshots have a list and a
filter of their own, since they have no `seen_epoch`, and a flood of pauses must not stop backups. A filter is filled for 12 hours and
kept for 12 more. Only a successor asks it, only about a request that has no `seen_epoch` of its caller's, and only if it has no [archive](archives-of-requests.md).

`Survey::generations` says how far a lost guest may have got. A cleared move, an order to restart and a claimed saved copy each count as having run
until that host answers. Stops of an earlier generation are in doubt, and the guest comes back held.

A first try kept 32 digests for all the lesser commands. Under a mixed load, 6 of 38 repeats across a death still acted, since resumes and
withdrawals used up the room. A resume needs no digest, because its stamp shows its age.

## What is left

A supervisor of 0.5.0 lists no digests. The first move makes them from its last 32,768 receipts.
