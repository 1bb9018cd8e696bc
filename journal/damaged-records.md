# What a host makes of a damaged file

**Problem.** Five finds had one cause: a host took what it could not read in `notes.json` or `stops.json` for something harmless. A flipped bit undid a stop, and another brought a revoked token back.
A file of 64 MiB, or one that took over 0.25 s to read, passed for empty.

**The format.** Each line stays a JSON object, and ends in a field `sum`: XXH3 of what precedes it. 0.6.0 ignores that field, and a file without any is read as before.

| Option | Why not |
| --- | --- |
| A prefix before the JSON | 0.6.0 and `jq` could not read the file, and 0.6.0 takes a line that it cannot parse for an empty file. |
| A checksum of each line alone | It misses a line that was appended to another file, as when a volume is mounted under a running daemon. So further lines are seeded with the first one's sum. |
| A chain through all lines | One damaged line would hide the sound ones after it. |
| A limit on writing, to match the one on reading | A keeper would then refuse one tenant's stops for another's. The limit on reading protected nothing, since the daemon had all of it in memory. |

**Torn or damaged.** A power cut leaves an append without its end, or with blocks of zeros. A test flips each bit of a file, and none passes for that.
A sector that is zeroed later does. So torn notes are doubted too, and only raise no problem. Torn stops count as an old disk, of which a recovery already allows for one.

**What is kept.** Notes keep their newest sound line, since most of them only ever add knowledge. The two things that absence would falsify are doubted: the list of revocations, and the proof that a move was never cleared.

Stops keep nothing, and the host counts as one that has lost its disk. The first plan was to salvage them, and tell recoveries of the damage so that a guest would keep its id.
That was wrong: a new id is what keeps epochs from falling once most records are gone, whatever took them. Marking salvaged copies as doubtful would have paused guests of which four hosts had sound records.

**The problem lasts 30 s.** The file is replaced at once, so a problem that ended then would never reach the log. One that waited for an operator would keep a pinned VM down for one bit.
