# What applying a change costs

## The problem

Every controller applies every write. 0.4.0 decoded each under the view's write lock, built edits one at a time while holding
the read lock, and started two workers for each core. B-trees and their comparisons took a fifth of its CPU.

## Who owns the view

`lab swarm --hosts 4000 --drained 0.15 --copy-time 200ms`: five controllers on 16 cores that builds also used, without LTO. The drain
began only when the hosts had their first shares. Each figure is one run, over two builds, so small differences mean nothing.

| Design | Workers for clients, and for decisions | Controllers' CPU a move, ms | Idle cores |
| --- | --- | --- | --- |
| A lock with short holds | 16, 16 | 4.7 | 0.55 |
| | 3, 3 | 4.1 under `perf`, 4.2 | 0.61, 0.56 |
| **Chosen** | **2, 2** | 4.1 under `perf` | 0.70 |
| | 1, 1 | 2.9 | 0.41 |
| One thread applies, builds edits and serves hosts; sockets are on the others | 3, 1 | 3.7, 3.6 | 0.83, 0.66 |

The last is [`one-owner.patch`](one-owner.patch), against 3bb15c1b. Clients' calls still take the lock there.
Fewer threads are cheaper in either design. But a controller spends about 0.5 ms on each of the fleet's moves, so one thread would end near
2,000 moves a second, where 3,000 are wanted. That ceiling is computed, not measured: the seats limited these runs to 1,500.
The owner also pays a change of thread for each heartbeat. So the lock stays, with two workers.

## The rest

These were not measured one by one.

- Large and frequent records are decoded before the lock is taken, also during a load, and waiting changes share one hold.
- Claims have a lock of their own, so edits are built side by side.
- Hosts, guests, attempts and revisions are found by hash. Walks still follow a tree, so simulations repeat.
- A heartbeat summed the 90 names and guests of its sector. The sums are now kept until one of them changes.
- A census reads counters. A change of members walks the hosts 512 at a time, outside the write lock.
- Requests to etcd are up to 12 ms apart. Over the build that brought this, etcd's CPU a move fell from 3.1 to 2.7 ms.

With 3,000 hosts, and with the router and the drains' counters, one run each:

| | 359e0a19 | Now |
| --- | --- | --- |
| Controllers' CPU a move, ms | 7.5 | 3.7 |
| Idle cores | 0.74 | 0.51 |
| Cold start, s | 0.94 | 0.69 |

The older run had the busier machine.

## What is left

The allocator takes 14% of a drain's CPU, and switching threads 10%. Another allocator would also be that of every guest's process, and was not tried.
A host's first share costs about 3.5 ms, for a hundred signatures. It gives way to moves, but is no cheaper.
