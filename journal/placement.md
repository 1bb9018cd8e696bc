# Placement: links first, and packing only when room is scarce

Drains now [plan whole hosts](evacuations.md). The planner keeps these three fits, and tries them in the same order.

A drain is as fast as its busiest link, so two sources must not feed one destination while another is
idle. A nearly full fleet wants the opposite: everything into the tightest hole. And several controllers
choose at once, from views that are milliseconds apart.

## The rig

Commit 2058e06 has each design behind `STILLPOINT_RIVAL`, and
`cargo test -p stillpoint-swarm designs -- --ignored --nocapture` measures it. Three real controllers run
on a simulated clock, with 1 ms calls and 3 ms commits. A copy takes 0.5 to 1.5 s whatever its size, and
does not slow down on a shared link, so "shared" counts what would.

- **Tight:** the room of 40 destinations is cut into guests of 2 to 64 GiB, which are dealt to 8 sources.
  So they all fit, with 0, 2 or 8 GiB to spare on each destination. 20 fleets of each.
- **Roomy:** 100 sources of 15 guests, and 100 empty destinations.

| Design | Tight fleets blocked, with 0, 2, 8 GiB spare | Roomy: time | Copies that shared a link | Refused transactions |
| --- | --- | --- | --- | --- |
| Idle link first, always (`never-plan`) | 20, 13, 2 | 19.5 s | 0% | 884 |
| Best fit, one guest at a time (`best-fit`) | 1, 0, 0 | 471.6 s | 98% | 2,600 |
| Best fit of all guests together, always (`always-plan`) | 0, 0, 0 | 100.8 s | 97% | 2,609 |
| **Idle link first; all together when room is scarce** | 0, 0, 0 | 19.5 s | 0% | 884 |
| The same, but the emptiest host instead of an idle link (`emptiest`) | 0, 0, 0 | 31.6 s | 35% | 2,751 |
| The same, without keeping a source to its destination (`not-sticky`) | 0, 0, 0 | 19.5 s | 51% | 1,269 |
| The same, without a random start (`no-dice`) | 0, 0, 0 | 19.5 s | 0% | 1,148 |
| The same, with one attempt a source (`depth-1`) | 0, 0, 0 | 19.7 s | 0% | 1,122 |

Neither pure design will do, so the controller switches. Room is scarce when, for some size of guest but
the smallest, the fleet has fewer than 1.5 holes for each guest of at least that size. Total free memory
is the wrong test: three hosts with 15 GiB free are no use to a guest of 16.

That test and the packing walk the fleet. One result serves a hundredth as many moves as it looked at
entries, so the cost for each move is constant, and a small cluster plans afresh for every move.

## What I had wrong

- I took "choose an idle link" to be enough. But a source keeps three attempts recorded, and if each takes
  an idle destination, a third of the sources hold them all. The rest share: 51%. A source's attempts take
  turns at its own link anyway, so they now all go to the destination that it alone feeds.
- I expected herding to be the main cost of several controllers. The random start saves only a quarter
  of the refused transactions, because a destination's guard turns a collision into a retry of a few
  milliseconds, and never into a shared link. It stays since it is one line.
- I expected best fit without a plan to strand guests often. It did so once in 60, since each source
  already sends its largest first. What it cannot do is use more than a few links.
- The queue of three gains only 1% here, where preparing a destination is free. It is there for real
  hosts, which start a process and fault its memory in; that gain was not measured apart.

## Scarce room, without the herd

The `always-plan` row shows that packing herds, and a fleet that is merely two-thirds full already packs.
Three changes followed. The plan first tries the *loosest* fit, which spreads each size over all hosts, and
takes the tightest only if that leaves a guest out. Guests of one size and one controller may take each
other's places. And a source sends its largest guest that has a link to itself, and shares one only rather
than idle. With 30 sources of 212 GiB and 30 destinations:

| Each destination's room | Best fit, fixed places (0ddd4cd) | Now |
| --- | --- | --- |
| 212 GiB | 29.8 s, 70% shared | 19.6 s, 9% |
| 233 GiB | 20.4 s, 69% | 19.6 s, 6% |
| 275 GiB | 19.5 s, 58% | 19.5 s, 6% |

The 60 tight fleets still all finish. I had feared that a spread plan, half done, would leave a rest that
neither fit could place; that did not happen in them, but nothing rules it out.
