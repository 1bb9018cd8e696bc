# Drains and rollouts that do not walk the fleet

## The problem

A profile of a night showed work that grew with the fleet or the drain: 69 ms for each plan, which copied the fleet under the
view's lock and then rested 10 µs a host; 8 ms a second on each controller for its share of the seats; and 3,200 calls a second
from one client that polled. A rollout walked all its hosts at each look, each `begin` and each report. Seats were 4 of a
move's 12 key writes, and an order was one value of at most 900 KiB.

## The choices

| Problem | Chosen | Weighed, and not built |
| --- | --- | --- |
| Walks | Each host remembers what it adds to its drains' counters, and the view's one way to change a host replaces that. | Caches that age: `begin` needs an exact count. |
| The planner's copy | It is kept, and only changed hosts are copied. Other hosts' guests are loaded only if a plan needs room made. | A sample of the fleet, which cannot prove `no room`. |
| Seats | Blocks of up to 16. An open block's key is a guard that each taker rewrites; an owner only requires it. Giving a seat back writes nothing. | Owned blocks alone: a small drain and a single move would wait for a write first. |
| Polling | A budget of 500 repeated calls a second for all controllers. Past it, a word from before a lapse is not used, so the host is not called safe. | Taking the keeper's write for the host's word, which weakens P7. |
| A runner's reports | A cursor: only the hosts with turns, and those changed since. | Counts alone, which every runner would have to learn. |
| Long lists | Parts that never change, with the order's own carriers. | Parts spread over the ring: one could come back before its order, and could not be told from a stale one. |

A controller also opens its own block after a write whose outcome it does not know, since that write may yet take its seat.

Canaries double in steps, and none is replaced until a host has returned healthy. Otherwise a bad patch with `replace_failed`
would reach further hosts while the last canary still ran.

## Figures

All are of the counters and the kept fleet together (f3e84d78), before blocks, parts and cursors. Each is one run. The swarms are debug
builds with 3 controllers on 16 busy cores. No change was timed alone, no earlier build was run beside them, and nothing ran at 40,000 hosts.

| Run | Floor | Took |
| --- | --- | --- |
| Simulated clock: 900 sources, 1,500 seats, copies of 1 s | 9 s | 10.45 s; no source idled for 40 ms |
| Swarm of 5,000, copies of 1 s | 9 s | 10.9 s; the longest idle was 0.1 s |
| Rollout of all of 2,000, 60 down, copies of 100 ms, patches of 1 s | 83 s | 100 s; 1.03 moves a guest |

## What I had wrong

I planned with `block_in_place`, and took it for free of risk. It panics on a machine that can start no thread, and Tokio's
pool would then queue the job for ever. So plans have a thread of their own, and run in place only if it cannot start.

A test with lagging views then took one seat twice. A write for a seat in an open block ended late, after the block had become
its controller's and the seat had been taken again, and its end was taken for the newer write's. Now a seat has one write at a time.

## Turns at the rate of an emergency

600 hosts down and turns of 12.5 s are 48 turns a second. Each `begin` and each new turn rewrote one guard, so they went through the
ledger one after another: at 10 ms a write that key is busy for most of each second, and at 20 ms it is the limit. That is arithmetic,
and was not seen in a run. New turns and `begin`s count different things, so they now have a guard each, and a controller puts all
waiting `begin`s into one write. Dropping the guard from `begin` was weighed: it is exact only while no other rollout shares a host.

A dry run took about 2 ms a turn (120 hosts, a debug build on busy cores), so one of 40,000 would outlast a client's 30 s. It now plans
2,048 turns.

A drain with `max_hosts_at_once` plans a host when its turn comes, and its dry run planned all at once. Guests of 3 and 2 GiB on one
host and of 2 on the next, with holes of 4 and 3, fit only if they are planned together. 2,000 random fleets showed no such case. The dry run now takes turns too.
Planning ahead in the real drain would be better for the user, and is not built.

## An emergency, in small

Each is one run of a debug build, on 8 cores that other work shared. The whole emergency, of 40,000 hosts, has not been run.

| Run | Result |
| --- | --- |
| `lab swarm --hosts 4000 --controllers 3 --drained 0.25 --rollout 5s --copy-time 500ms --max-hosts-down 60 --never-return 10 --deaths 6 --pauses 200 --skew` | 246 s for a floor of 211 s, or 1.17; 1.001 moves a guest. Guests were back within 14 s if their host was off, and 34 s if it hung. None of 49,232 pauses of living guests was refused; p99 89 ms. |
| `rollout-fleet` | 1.18 times the floor, and 1.10 moves a guest. On a machine with six times more work than cores, 1.87. |
| `unattended`, seeds 21 to 23 | Every promise kept, no guest lost, no living host cut; restarts within 23, 9 and 24 s. |

In the swarm, the median turn took 13.5 s where 12.5 s are due. The last 14 s had no copy, and are what a host that never returns may take to time out.

`unattended` first passed with one of its three faults unfired. A long list of migrations has no phases, so the fault found no busy source.

## Still in proportion

A drain's report, which lists its hosts; `prefer` and `avoid`, at each plan; a drain's dry run; a rebalance's plan; and the copy of the fleet after a new host or controller.
