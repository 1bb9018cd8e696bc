# A snapshot is checked where it is made, sent and used

## The problem

A file's only check was its memory's checksum, at restore. A flipped bit in the saved vCPUs was
restored. A capture of damaged memory succeeded, and nobody knew until the backup was needed. A
guest's last copy was ended on the strength of such a file.

## The options

These were reasoned about, and not measured.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The digest | XXH3, 128 bits, which receipts already use | SHA-256 or BLAKE3. A digest inside the file stops no forger, whatever its kind. |
| Where | After the header, and at the end | At the end alone. A list would show a damaged header's facts, or read every page. |
| Pages against the running checksum | The daemon sums the bytes that it writes, in the task that writes them | Asking the guest to sum its memory. That lengthens the hold, and misses damage on the way to the daemon. |
| A fetch | The host checks as it sends, and keeps back the last piece of a bad file | Checking first. That reads a file twice, and a large one would outlast a client's wait for the reply to begin. |

A reply that has begun can only break off. So the host remembers the cause, and gives it to the next
call, which the CLI makes at once.

A rescue is also read back, after its cached pages are dropped. An ordinary snapshot is not, since
its guest lives on and its fetch is checked.

## No index

The daemon used to read every header at its start, and trust that list for good. A file that could
not be read then was missing until the next restart, and a removed one stayed listed. Each answer
now reads the folder. A list asks for a batch at a time, so that 70,000 files fit in no one message.
A rescue has its attempt in its name, so "no saved copy" needs one listing, and no damaged snapshot
can stand in its way.
