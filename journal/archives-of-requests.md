# Archives of requests

## The problem

A successor must refuse every id that its predecessor served in the last 12 hours, which may be two million. [Each copy of a guest's stops](what-a-successor-inherits.md)
goes whole, with each pause, so it had only Bloom filters of 2 to 8 KiB. Full ones refused every new id.

## Options

| Option | Trouble |
| --- | --- |
| Filters that grow | Megabytes would go with each pause, and in each final pause. |
| Forget the oldest | Repeats act again. |
| Let keepers collect what leaves the lists | They see only some copies, and a move changes the keepers. |
| Send the digests through the controller | Two million do not fit one message. |
| **A file that only grows, beside the filters** | Chosen. |

## How it works

The process already has exact digests, in its receipts. Once one has left its list, the daemon reads them from there, and appends them to a file on each
keeper. It does so whenever a quarter of a list is new, so the archive stays ahead of what leaves. Nobody waits for that.

Each part says how many requests of each kind it reaches. A successor compares that with the copy of the stops. If the archive and the list leave no gap, it trusts
them. Otherwise it asks the filter, as before. So an archive that lags, is torn, is old or is missing can cost refusals, and never a second act. Checksums are seeded with
the generation, since the counts mean nothing in another.

The host that starts the successor fetches the file itself. The digests become remnants, which 0.5.0 passes on if the log's first run seems to be gone, so the log begins with a gap.
Each keeps its time through further restarts. Otherwise a name that is used anew every hour would collect ids for ever.

## Wrong guesses

- Proving that there is no gap by finding the list's oldest digest in the archive. A withdrawn pause's id can be used again, so it may be there from its first use.
- Giving a namesake the lists as a filter. A name that is used every minute would fill that without one long life.
