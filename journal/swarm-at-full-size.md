# The swarm at full size

## The problem

The router, the directory and the single overseer had been measured only with 3,000 hosts. At 40,000, release 0.4.0 took 75 to 104 s
for a drain whose limit allows 27.

## Method

`lab swarm --hosts 40000`, on 32 virtual cores that ran nothing else. Controllers, etcd, the hosts and the storm share them.
**Each figure is one run.** Those marked † are a second or later drain of the same swarm, without LTO, whose sources had 21 to 27 guests
on average, and are fit only to compare costs.

| Build | Drain, s | Moves a second with 200 ms copies | CPU a move: controllers, etcd, ms | Idle cores | Pause p99 at 5,000 a second, ms |
| --- | --- | --- | --- | --- | --- |
| With mimalloc, and idle only after the first shares | 33.6 | 2,229 | 4.4, 4.3 | 1.2 | 334; 11 refused |
| Seat blocks, exchanges by the heartbeats' connection, 2 ms a caller between requests to etcd | 33.1 | 2,287 † | 4.1, 3.6 | 1.3 | 181 † |
| Connections on threads of their own, every call changing threads; `GOGC=400` | | 2,615 † | | 1.8 | 223, but 6 to 98 between start and end |

The [manual](earlier-checks.md#the-swarm) has the last build's figures.

## What was found

- **etcd's one applying thread is the roof.** Its own profile, at 533 moves a second before seat blocks, gave that thread 0.41 ms a move: 22 reads and 9 writes.
  A third of it went to copying the read buffer, once for each request. So requests should be few, and not only writes.
- **The spacing never grew.** At 1 ms for each caller in the last request, it stays at its least below 1,000 writes a second. At 2 ms, etcd's CPU a move was 2.5 ms †
  against 3.0 †. Up to 24 ms, with a window three times as large, gained nothing.
- **`GOGC=400`** took etcd's CPU a move from 2.5 † to 1.9 ms †. It costs memory.
- **A plan wrote a guard for each destination**: 45,000 writes at the start. Now only tight ones get one. Not measured by itself.
- **Pauses were slow at the start and the end**, which only a p99 for each second showed: 10 ms in between, and 130 ms in the last six.
  A drain's report dials 256 emptied hosts at once, and every handshake ran on the threads that carry commands.
- **A cordon changes six hosts' shares**, and a drain writes each cordon twice. Each exchange was a handshake. In one run, controllers turned nodes away for want of files.
  With exchanges on the heartbeats' connection, none had more than 11,600 open.

## Threads

| Runtime | Work |
| --- | --- |
| The first | Clients' connections, commands, and the connections that the controller dialled |
| `nodes` | Connections from nodes, commands that are passed on, and heartbeats while the view is free |
| `decisions` | The view, moves and chores |
| `reports` | Clients' other calls, and the handshakes that no command waits for |
| `etcd` | The connections to etcd |

Sending every heartbeat from `nodes` to `decisions` cost half a core at rest, so a heartbeat goes there only if it would wait.

## Not done

- **`prepare` through the destination's keeper** would save a handshake, which was 5 to 6% of the controllers' samples. But the dial is what shows a one-way firewall
  before a copy begins, and a VM's `prepare` outlasts a call back.
- **Slim records.** Decoding was 7% of the samples, and no other function of a move came near that. System calls were 12%.
- **mimalloc for all.** Its huge pages would swell each guest's process. Its gain was not measured in turn: the allocator's share of the samples went from 14% to about 7%.

## A starved controller

It used to call no host silent while its timers ran 200 ms late, for however long. Now it calls two other hosts beside the suspect, with half the time,
and believes the silence if either answers. With all controllers frozen for 280 ms in each 300, a dead host is noticed within 12 s, where it never was. That is still slower than at rest.

## Wrong guesses

- *The controllers are the limit.* Their two deciding threads were half idle at the highest rate.
- *Pauses wait for the view's lock.* They waited for handshakes.
- *Cores that are shared with compilers can show latency.* They showed only shares of CPU.
