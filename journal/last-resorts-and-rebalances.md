# A drain's last resorts, disks in plans, and rebalances

## A guest that no live move can carry

One busy VM blocked its host all night: three tries at the same limit, and then a rest of ten minutes.

| Question | Chosen | Weighed, and not built |
| --- | --- | --- |
| How to pause | The attempt's blackout limit becomes its deadline. The pause is the move's own, so an abort ends it as any other. | A hold before the move. It saves one live round, but a controller that dies would leave it behind, and an operator's resume would race with it. |
| How far to raise | Twice what the source advised, and then the ceiling. | Doubling from 300 ms, which takes five hopeless tries to reach 5 s. The ceiling at once, under which a guest that needs 400 ms may be stopped for 5 s. |
| Which abort counts | One that blames no host, had no retry of its link, and whose reason names the blackout limit. | A new field for the cause. It would be cleaner, but 0.4.0's hosts give only the words. |
| A guest's own `max_blackout` | Nothing that a drain says passes it. | |

## Disks in plans

A plan now counts each folder's free space, and a disk's data in a move's time. It never counts on the space that a guest frees on
its own host. The mover checks each step against the space of the moment, so it would drop such a plan, and get the same one again.

## Rebalances

The order is a drain's record that enrols no host. So it is carried, repeated, cancelled, trimmed and seated as a drain is.
Its steps are kept only in one controller's memory, and reserve nothing: a drain or a restart always gets the room first, and the
next controller plans anew. Using evacuations was weighed, but nearly all their code takes a source to be cordoned.

A guest moves only if it is at most three quarters of the gap between its two hosts, so hosts never trade one guest back and forth. Hosts within 5 points of
the mean are left alone. With 90 hosts at 85% and 10 empty, that takes between 90 and 100 moves, where 90 is the least.
