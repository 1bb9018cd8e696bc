# Telling when etcd may have lost a write

The trial of disks below has been deleted, and the hole in the last line narrowed: see [etcd-supervisor.md](etcd-supervisor.md).

## The problem

Only the incarnation that recorded an attempt may choose its verdict, so the incarnation must change
whenever a write may have been lost. The embedded ledger takes a new one at every open. etcd cannot:
controllers come and go, and each new incarnation orphans every migration in flight.

## Options

The first four were only reasoned about.

| Option | Why not |
| --- | --- |
| A random value under a key | A backup holds the key too. It catches only an empty store. |
| etcd's cluster id | The first guess. A copy of the members' data folders keeps it. |
| A revision that has gone backwards | Only a controller that outlived the restore knows the old revision, and a new controller's writes soon pass it. |
| Raft index against revision, or each member's start time from `/metrics` | The first misses a copied data folder. Both rest on what etcd does not promise. |
| **Unbroken connections** | Chosen. |

## The choice

No restore leaves a TLS session standing. A connection therefore never reconnects, and a new one is
not used until it is trusted. It writes `knock`; any controller that has a trusted connection writes
`answer` through that. An answer after the knock shows that both reach one living store. If none comes
in 3 s, the knocker begins a new incarnation. Every request compares the incarnation first.

This needs only what etcd's "API guarantees" page promises: strict serializability. It costs one small
read every 100 ms for each controller, and no writes while nothing reconnects. Its price is false
alarms. If all controllers are down at once, or etcd restarts as a whole, the incarnation changes
although nothing was lost. That is what the embedded ledger does at every restart.

One false alarm was avoidable. `open` returned as soon as one connection was trusted, and a test on a
loaded machine that froze the leader at once got a new incarnation. That this connection was the leader's
is inferred, not seen. `open` now waits up to 3 s for a majority of them.

`a_restored_or_emptied_cluster_is_a_new_incarnation` puts copies of all three data folders back, with
the same ids and the same incarnation key, and the old handle is shut out.

## One member with an old disk

Connections cannot see this, because the other members stay up. Nothing on a disk shows that it is an
old copy either: a marker kept elsewhere matches any copy made since the member's last start. So
`etcd-member` treats every disk as old. At first, if the others had a majority, it always removed the
member, added it as a learner, and waited for its promotion. Each restart copied the store, and for that
time the cluster had two voters.

That price was too high. `faults.toml` restarts one member and wipes the leader half a second later, and
in one run of six the wipe came before the promotion. One voter of two was left, and the ledger never
came back, although plain etcd would have survived. Polling faster would only have made it rarer.

Now a member that has its disk stays a voter. Before it starts, it has the others move their leader and
commit in the new term. It is down meanwhile, so every committed entry is on a majority without it, and
no election can drop one. The new leader has no record of its acknowledgements, and its old votes are for
past terms. An old disk is then just a follower that is behind. Only an empty disk, or one from an
earlier membership, still goes through a learner.

If the others have no majority, the member must vote with the disk that it has. With three faults at
once (that disk is old, a second member is dead, and the third lags) acknowledged writes are lost under
a trusted connection. As a last line, a controller that sees a revision lower than one it has had ends
the incarnation; `a_vote_from_an_old_disk_ends_the_incarnation` does all three. **This line has a
hole:** if so few writes were lost that new ones pass the old revision before any controller that saw it
asks again, the loss goes unnoticed.

## Disks of different ages

One of six audit runs on etcd broke promises: repeated creates made new guests, and verdicts came late. Its drill
had copied the three disks 0.4 s apart, and restored them all. On an idle lab, 1 of 16 such restores left the members at
revisions 126, 126 and 78, and 3 left one member never serving. With writes between the copies it was 12 of 16, and with
copies of one instant none of 14. The two older members had elected a leader, and Raft cannot take back what the third had applied.

I had assumed that an old disk can only be behind. Beside two older ones it is ahead.

| Option | |
| --- | --- |
| Tell operators to copy all disks at one instant | Nobody can, and it fixes nothing. |
| etcd's own check for corruption at its start | It ends the member instead of mending it. Not tried. |
| Controllers compare members, and shun the odd one | Covers a member that never stopped, but leaves it a voter that can lead and pass its store on. Not tried. |
| Every rejoining member becomes a learner | The price was too high, as above. |
| A bare majority starts from its disks, and the rest run with a private client port until their hash matches (d9b3015) | Mended the audit's case. But the member on trial was a voter: with a higher term and a snapshot it overwrote the others in 4 of 4 runs, and under a later member id it crashed them in 4 of 4. It also lost a good disk when the others stalled. |
| **The same, but the trial runs alone, on a copy of the disk** | Chosen. Each of those three then passed. |

Both of a bare majority must vote, so the newer of their disks wins. The third member sees their ports open, waits, and then
compares its id, term, index, hash and incarnation with theirs. At first a matching hash was enough (291a43b), which spared the
third disk after a power cut. But a disk that was newer only by elections passed, and diverged or hung in 6 of 6 runs.
I had also allowed the trial six entries of its own where it adds four. With no controller up, a disk that was two or three ahead
then passed and never served, in 4 of 5 tries; with four allowed it was replaced in 10 of 10. A member that never stopped has
no trial. That hole stays, and the documents name it. So does a cost: a frozen member's port is open too, so with one frozen and
two restarted the ledger is away for 29 s instead of 9.

## Watches

A watch covers the whole store, so revisions arrive without gaps, and a gap is reported as compaction
instead of being missed. It starts one revision early, since a compaction at the first wanted revision
would drop that revision's deletions.
