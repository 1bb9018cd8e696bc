# An etcd supervisor that cannot harm its member

## The problem

`etcd-member` tried every rejoining disk on a copy, and erased it unless it was shown to lie in the others' past.
So any doubt cost a disk. After a power cut it erased the third member's in 3 of 3 runs, and a wrong etcd
program did the same. With five members and one machine dead, etcd's strict check then refused the learner.

The trial kept two stores from deciding one handoff twice. The hosts now decide, so a wrong store can only
make a report untrue. The burden of proof can turn round: a disk is good until it is shown to be of no use.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Keep the trial, and erase only when every voter answers | It still counts Raft entries that etcd does not promise, and still erases after a power cut. |
| Become etcd, with its own corruption checks | The first check only ends the member, and the periodic one raises an alarm that stops all writes. Nothing would mend a disk. |
| Run etcd as a child until it proves sound, then become it | After a power cut each member would be stopped again just as the ledger came back. |
| Become etcd, and let only a bare majority start from disks, as before | A frozen member counts towards that majority, and keeps the ledger away for 20 s. |
| **Stay etcd's parent** | Chosen. The price: whoever freezes a member or counts its CPU must include the child. |

## The choice

A member starts from its disk. The supervisor compares it with the others by revisions and by etcd's `HashKV`.
It gives a disk up only on evidence, only while a majority serves without it, and only by renaming it. When etcd
will not start, the same program is run on an empty folder, which tells a bad disk from a bad program or machine.

A member whose log does not fit the leader's never serves, so it cannot be compared. A time limit alone would also
catch one that is slow or cut off. So it must reach its peers, answer them, and write nothing for 10 s. The term in
which a disk last served is noted beside it, since a disk with a later term could unseat the others' leader.

Controllers do not rely on the supervisor: they compare the members themselves at every new connection.

The knock stays, since it is the only thing that notices a restore under an etcd of the user's own. A member that
had to vote with an unvouched disk now writes a doubt, which ends the incarnation. Before, the loss of a few writes
could go unnoticed for good. It also spares the knock's 3 s after a power cut.

| Three members and a controller, killed and started together; three runs | 0.2.1 | Now |
| --- | --- | --- |
| Until `host list` answers | 4.6 to 5.0 s | 0.3 to 0.4 s |
| Disks erased in each run | 1 | 0 |

That is etcd 3.4.23 with an empty fleet, on loopback and a busy machine.

I first thought that a member which is ahead would always lose to the others. A test froze one with a later term
while the other two were restored. In 1 of 3 runs it won the election, the others panicked, and nobody served for
the test's 60 s. With no majority that serves, no supervisor had evidence against any disk. Now the leader of members that
run, but cannot serve together, stands aside for 3 s, and then each other in turn. That costs no disk, and no service,
since there is none. Turns by rank alone were too slow: 4 of 10 runs still had no majority after 60 s. With the
leader first, none of 10 failed.

## A disk that is newer than the others'

The noted term missed such a disk once the others had held enough elections, and it then voted until it was found out.
A member that ran on was compared every 5 s. It skips as many entries as it had applied, so its revision is often equal to
the others', and only a hash showed the difference. A test waited up to 58 s for that.

| Option | Why not |
| --- | --- |
| Hash at every check | Each reads the whole store, and says nothing before etcd has started, or past a compaction. |
| Distrust a disk if the others have cast a doubt since it served | Every power cut casts one, so the third member would lose a good disk again. |
| Compare only the last doubt | A second restart hides the first. |
| **Each doubt leaves a random mark for good, and the note holds a revision and the marks up to it** | Chosen. It costs one key for each start without a majority. |

The others have either passed through that point or not, so the evidence is exact, and one small read gives it. A running member
checks at once when a connection to another ends or the term changes, as in any restore.

The note is up to 5 s old. A disk that is ahead by less than that, or that the others need for a majority, still starts and is
found out afterwards. Closing that would take a sync of the note for each write.

## Good for a disk, wrong for a reader

Controllers at first took the supervisor's burden of proof: a member was used unless it was outvoted. At a load of
100 to 200, a test read a falsified value. The code had four ways to get there, and the log does not say which it took:

- nobody else connected within 1 s;
- a read missed its 1 s, in either of the two looks;
- a hash failed, or followed another compaction, and counted as agreement;
- a later comparison that the others missed cleared a member that had been outvoted.

Longer limits would only make these rarer. Now a member is used once a majority of the configured members has given
its hash, and the comparison is repeated until then. The price: a controller that reaches only a minority can use no new
connection, although that member could serve it. The supervisor's rule stays, since there a doubt must cost no disk.

"A majority of the configured members" was still too little. A controller that was given one URL took that member for
the majority, and a test read a store that the others had left behind. Refusing a short list would break configs that
worked. Using every member that etcd lists would ignore the operator's choice of path. So the controller asks etcd who
votes, and keeps a connection to the others only to compare with them. Members count by id, not by URL.

## Hashes stop the ledger

I took `HashKV` for a read. It holds etcd's index lock while it walks every key, on all members at once: about 1 s at 600,000 keys,
and 2 to 4 s at 1.7 million. Controllers then called the members silent and connected anew, which hashed again. No swarm of 40,000
hosts finished. A store of over 16 MiB is now compared by the marks, the incarnation and the knock. That gives up finding bit rot there.
Hashing it in ranges would find that, but a new connection would wait for the whole store to be read from every member.

## A test on two cores

`etcds_leader_fails_just_before_commit` failed on two cores in two ways. One was a stall of over 2 s, from an
election inside the blackout. The other came with the lab's real network: in 10 of 12 runs the move aborted before
its step, most often with a copy at about 1 MiB/s.

My first guess was the copy's thread priorities. `ss` showed a round trip of 120 to 180 ms through an unlimited
switch instead: its one thread had one thread's share of the cores. etcd took half of all CPU time, and each
controller asked it 40 questions a second to no purpose but watching it.

The switch now has a thread for each port where it has no cores of its own. Controllers watch for knocks instead of
polling, and check followers a fifth as often. With both, no move aborted in 6 runs. I did not try them apart.

With the hosts' handoff, the longest stall in six runs was 306 ms. But 3 of 10 runs failed because a final pause
overran its 300 ms. Other work shared those two cores, and left the test about one. On two idle cores, its four labs failed
1 of 8 runs at 4dedf8a, by an overrun. With the copy's rate governed by delay, they failed 5 of 8, nearly all with a copy at about 1 MiB/s.

## The rules as built: when etcd loses a disk

etcd needs no backups, since the controllers rebuild the ledger from the hosts. A member mends itself:

| Its disk | The others serve without it | They do not |
| --- | --- | --- |
| Is there, and may be an old copy | It has them change their leader, so that nothing rests on what it may have forgotten, and starts. | It starts within 2 s, or 4 s if they are electing, once packets pass to enough of their machines for a majority. The ledger gets a new incarnation. |
| Is empty | It rejoins as a learner, and votes once it has caught up. | It waits for them. |
| Is of no use | It renames the disk to `set-aside-TIME` in its data folder, and rejoins as a learner. Delete that folder once it votes. | It keeps the disk, and keeps trying it. |

A disk is of no use if:

- it belongs to an earlier membership, or has seen a later Raft term than the others have;
- it has served a revision that a majority's store never had, as when they were restored from older copies;
- it holds another store than a majority does, by etcd's revisions and hashes;
- etcd ends twice on it without serving, and runs well on an empty folder; or
- etcd runs on it and reaches the others, but neither serves nor writes for 10 s.

A wrong version of etcd, a port that is taken, or files that it cannot open cost neither disk nor vote. The member
says what is wrong and exits, and systemd tries again.

A member notes how far it has served every 5 s, in `served-as`, and checks that against the others before it starts. So a disk that is
ahead of theirs never votes, unless it is ahead by less than that or they need it for a majority. A member that runs on checks within a second of any election.

A member comes to hold another store when the others are restored from older copies. Controllers compare all members
whenever they connect to one, and use it only once more than half of them, itself included, have given
the same hash. Members that `ledger` leaves out are compared with too. A controller that cannot reach a
majority keeps its connections but can use no new one. Until a member with another store has rejoined, it is one voter fewer.

etcd takes no write while it hashes. So in a store of over 16 MiB the hash covers only the few keys that are written after any
restore. That finds a member that is ahead or behind. To find a value that has rotted on one member's disk, each member also compares
about 1,024 keys with the others every 5 s, so a pass over 600,000 keys takes about an hour. Meanwhile a controller that meets the value
sees that its checksum fails, logs the member, and reads from another. If every copy fails, it refuses the ledger. Values that 0.4.0 wrote have no checksum until they are next written.

If the members run and no majority has served for 8 s, the leader stops for 3 s, and then each other in turn. That
lets the rest elect a leader whose log fits theirs. If a majority comes back on disks from an earlier membership, the
others stop until it serves, and then rejoin it.

The next two paragraphs describe 0.5.0. Since then, [supervisors compare their histories themselves](etcd-branches.md).

After a restore, copies that were taken between the restored copy and the restore belong to another history. etcd cannot tell the two
logs apart: it may splice them, and then panic at each start. A member that sees no running majority without a member of another history
therefore waits up to 30 s. If a majority waits so, the others stop until it serves, and then rejoin it.

A member cannot see the other history if the running one has not served since its own start, or is at an earlier revision. So restore a majority in this order,
which also mends a ledger that such a restore has stopped, as with `panic: failed to update; member unknown`:

1. Stop every member.
2. Put the copies in place. Use fresh ones if etcd has run on them since.
3. Start the restored members, and wait until each logs `this member votes and serves`.
4. Start the others.

A member whose store meets its quota of 8 GiB drops old values, shrinks its file, and ends etcd's space alarm.

If a majority has lost its disks, or no majority agrees, begin an empty ledger. Stop every member, delete
`/var/lib/stillpoint/etcd-member/*` and `/etc/stillpoint/etcd-member/etcd-formed` on each, and start them.

The ledger also gets a new incarnation when every controller has lost every connection to etcd,
as they do by any restore. If etcd itself ran on, the first controller to return waits 3 s for the others.
