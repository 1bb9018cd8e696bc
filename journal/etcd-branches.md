# Keeping two histories of etcd apart

## The problem

Each restore begins a branch of history, in which Raft's terms and indexes repeat. Members of two branches that run side by side
[can splice their logs](bugs/second-restore-stops-etcd-for-good.md). A starting member read the others' marks through etcd, which answers no client
until it has had a majority since its own start. And members that waited did not count each other.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Start no etcd until a majority of supervisors is there | A member that starts with a majority, and loses it before it serves, is mute again. |
| A port for the supervisors | Every firewall would need a change at the upgrade. |
| Plain words on the peer port, as for "turned away" | Any stranger could then keep a ledger down after a power cut. |
| **The starting member listens on its peer port, with etcd's certificates, and the others call it** | Chosen. |

## The choice

Each supervisor keeps its store's marks beside its note. A member that is about to start without a majority first listens, and calls the others.
A supervisor whose etcd lacks a majority calls the others five times a second. A call swaps one line each way, and an etcd that gets one answers
"bad request", which shows that it runs.

| The starting member finds | It |
| --- | --- |
| No member of another branch | Starts. |
| One, and no majority without it | Waits, without a limit. Before, it started after 30 s. |
| A majority, and the other does not run | Starts. |
| A majority, and the other runs | Asks it to stop. It waits 30 s for a supervisor that has called, and 7 s for one that has not. |

A member whose past is unknown counts as agreeing, so doubt delays no start. A supervisor of an earlier release neither calls nor listens.
It still hears "turned away".

## Cost

A start without a majority takes up to 0.4 s longer beside a member that is down, 1 s beside one that drops packets, and 2 s beside a mute one
of an earlier release. Two members of different branches, without a third, no longer serve by luck: the operator begins an empty ledger.
