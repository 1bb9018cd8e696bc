# Where rules live, and how they are kept

Three ordinary drains could put all three replicas of a database on one host, since placement knew only memory.

## A guest's rules

A pinned guest must not be moved because the ledger forgot. There were three places for its rules.

| Place | Why not, or why |
| --- | --- |
| In the guest's process | It would travel by itself. But processes of 0.2 cannot store it, and they need rules too. |
| In the guest's ledger record | Five places rebuild that record from a host's word, and each could drop the rules. |
| A key of its own, in the signed record | Chosen. Versions, signatures and the exchange with hosts existed already. |

The ring alone was not enough: the six carriers of an entry may all be silent while the guest's own host answers. So
that host carries the entry too, and a change is acknowledged only once it is on that disk. A host gives back its record
before it counts as usable, so no move can come first. The ring still serves a purpose. It tells a new ledger that a
group has a member on a host that has not answered, whose rack is unknown.

Hosts' settings went into the host's own entry. The daemon reads its link there, and every placement already had that
entry as a condition.

## Exactness

Each transaction that places a member rewrites one guard key for its group, as it does for its host. A recovery used to
choose a host without writing anything, so a create could take the same place meanwhile. It now reserves first.

## A change that the present place breaks

Refusing it would keep the rule true at every moment. But replicas that already share a host are the reason to give
rules at all, and labels describe the world whether or not that suits. So the change is accepted, and the guest shows
`broken_rule`.

## `min_progress`

The first idea was to set the dirty limit to that share of the free dirty rate. That is wrong for a guest with hot
pages: a slower guest hits a dirty page less often, so its speed falls by more than the limit. The engine instead
measures steps, starts at the free dirty rate and comes down by at most a quarter in each window. It costs one more call
to the guest for each read of the dirty log, only for guests that have the rule.

A 32 MiB guest that wrote 200 MiB/s was moved over a 32 MiB/s link, with a limit of 100 ms. Its steps were read from
outside every 200 ms, once for each row.

| `min_progress` | Skew | Lowest share of its speed | Outcome |
| --- | --- | --- | --- |
| none | 0 | 0.05 | committed in 1.6 s |
| 0.1 | 0 | 0.11 | committed in 2.6 s |
| 0.1 | 1 | 0.11 | committed in 1.7 s |
| 0.5 | 0 | 0.52 | aborted after 2.7 s |
| 0.5 | 1 | 0.55 | aborted after 2.8 s |

## Trying another host

The first version let a repeat of the request take whichever try was the latest. The simulator then had a repeat answered
with the refused try, while the first delivery went on to a second. A repeat now marks the try that it is answered with,
and no other follows that one.
