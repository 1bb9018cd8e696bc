# Racks, vetoes, soaks and retries in a rollout

## The problem

A model that tried a night as an operator would was woken four ways. With two racks and four hosts down, each wave was a whole rack.
Nothing could put a host off while a storage cluster healed. A failed host could not be tried again, and its report said only
"exit status: 100". A canary passed as soon as it was back, empty.

The options below were compared by reasoning, and only the chosen ones were built. The one measurement is at the end.

## Which host goes next

| Order | For | Against |
| --- | --- | --- |
| The rollout's list, as before | Guests stay in their rack. | A wave is a rack. |
| Racks in rotation | Even. | With one spare host, every move leaves its rack, even at one turn at a time. |
| Fewest turns in the rack, then the list | Even, and local. | With 4 turns, 10 racks of 20 and `rack=1`, the last two racks go alone: 60 waves, not 50. |
| **The same, but a rack goes first once it has at least its share of what is left** | 50 waves, and local while there is slack. | It needs a count for each rack. |

The view keeps each rollout's waiting hosts by rack and limited labels, and the fleet's hosts that are down. A choice walks the racks and
those hosts, but not the waiting ones. The rest between two looks grows with the racks, so that cost is bounded in time.
One case still walks them: when another rollout's limit, on a label that this one does not limit, holds them all back.

**A wrong guess:** spreading could outrank all else. The comparison with dry runs failed on fleet 100 of 300. A host with another's
cordon went first, since its rack had no turn, and filled a host that could then not be emptied. Such a host gives no room back, so it now goes last.

## The limit

- **Silent and failed hosts count.** The limit is there for quorums, which do not care why a host is down. They do not count for the spreading, or
  a rack with a dead host would be left until the end, and then go all at once.
- **It binds the whole fleet,** and not only the racks in which its rollout has hosts. That needs no index, and errs only towards slowness.
- **It is exact by three guards.** Turns and hand-outs that a limit binds each rewrite one. All others only require a third, which is rewritten when a
  limit is set. So rollouts without limits do not conflict with each other.
- **`begin` checks it again,** since a host may die after its neighbour was emptied.

## The veto

A turn begins as `checking`, with its cordon and its place under the limits, and the runner answers with the turn's ticket. Asking before the turn
would need a second list of hosts, and a yes could be old by the time that a turn was free. The ledger does not name the program, or whoever may
start a rollout could run commands on the runner. A veto of every host would ask about thousands in a row, so each refusal in a row adds 50 ms of rest, up to 5 s.

## The soak

A canary comes back empty, and gets no guest while no other host is emptied. Emptying the next wave and holding it would keep those hosts
down for hours, under a check from before. So a few hosts give the canaries guests, and then wait again. The clock is the tending
controller's own, and begins anew with another: a soak may end late, but never early.

## Retries and skips

Both are marks on a failed turn, so a runner of 0.5.1 still reads the rollout. A retry keeps the failure's cordon and baseline. A late `finish` of
the first try could have uncordoned the host during the second, so `begin` gives a number that `finish` returns.

The simulator found that a halt took the place of a pause, and that a retry then ended both (2 of 400 seeds). The pause is now kept apart.

Output does not go into the event log, where 1,024 events of 4 KiB could overflow a segment's transaction. Each has a key, and the oldest are dropped.
No host carries them, so a lost ledger loses them.

## A lost guest in a night

A recovery asked every host unless the roll had been called, which a fleet of stand-ins never did. It now always is. After a restart of the ledger every host must
still answer, but a controller remembers who has, so a repeat needs only the rest. Each change has a test in `rolling_nights.rs` that failed without it.

## The measurement

`scenarios/rollout-troubled.toml` has 200 hosts in 10 racks, and 629 stand-ins, of which 29 are pinned and 229 have 5 s of notice. Each case ran once, in a
development build on four cores of a busy machine. Neither broke a promise or a limit, and both made 633 moves with no abort.

| | Time |
| --- | --- |
| With notices | 181.5 s |
| Without | 178.4 s |

That is 1.02 times, against a target of 1.1. Notices that are much longer than a turn were not tried.
