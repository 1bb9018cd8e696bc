# Hosts report their own acts to the event log

Snapshots, backups, shutdowns and starts need no ledger, so no transaction can carry their events. The host that acts keeps each
event in its notes, and offers it until a controller has stored it. A controller that relays such a call passes the caller on.

**Two reporters.** The relaying controller reports snapshots and backups too. That covers hosts of earlier releases, and a host
that loses power before its notes are on disk. So the log takes one event for each kind and subject: by its key while it is loose,
and then by a search of the segments of twice `keep_finished`. Their Bloom filters spare most of them.

**Time.** A host says how long ago it acted, so its wall clock does not matter.

**Bound.** A host keeps 1,024 shutdowns and starts, and as many other events. Past that it reports a `gap`.

**Left.** A daemon that has restarted counts an event's age from its own start. An act through the host alone has no event if the
host loses its notes before a controller answers.
