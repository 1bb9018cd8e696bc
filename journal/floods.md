# Pauses under a flood

## The problem

A controller must refuse what it cannot serve, and serve pauses first. My first server gave each kind
of call a lane of 8,192 places, and I took that to be enough. So I wrote `examples/api_load`. It
pins a controller to two cores, keeps 20,000 calls of one kind open with no backing off, and times
500 pauses a second on other guests.

## What was measured

These are single runs of the test profile, on 32 cores that other work kept at a load average of 108
to 186. Only the large differences mean anything. Each cell is the pauses' p50 and p99 in ms.

| Flood | Lanes alone (cabd7fb) | Turns (da4bf22) | Turns, and strangers closed (676d4fd) |
| --- | --- | --- | --- |
| None | 2.1, 5.8 | 2.8, 5.5 | 2.5, 10 |
| Reads of one guest | **339, 905** | 16, 107 | 35, 208 |
| Lists | 11, 74 | 12, 94 | 14, 81 |
| Wrong tokens | 62, 418; 71 MiB | 22, 276; 155 MiB | 16, 481; 87 MiB |
| Pauses of one guest | 73, 477; **141 of 2,000 refused** | 78, 1,200; none refused | 11, 112; none refused |

Lanes keep a flood from taking a pause's place, but not its CPU. The runtime polls ready tasks in
turn, so with thousands of reads at work a pause queued behind them at each of its steps. Lists gave
the clue: they were harmless by accident, because they already waited for one of two builders, and a
task that waits costs nothing.

## Choice

- Reads and lists take turns, 256 at work and the rest asleep. Commands never wait.
- One guest's commands may fill only an eighth of a lane.
- A connection that has shown no good token is closed after 256 wrong ones. Checking its tokens one
  at a time (da4bf22) was no quicker, and the calls that waited for their turn had no bound.
- Whoever keeps the server waiting, for a token or a body, sits in a lobby from which the **oldest** is
  evicted. Refusing the newest would let dawdlers lock out a pause.

A second runtime for commands was only reasoned about. Calls of all kinds share connections, so it
would add a hop between threads to every pause.

## When pauses themselves are too many

With `--flood none` and more pauses than the controller's cores can serve, each with its resume, a
full lane came too late: the queue grew in the sockets, callers gave up, and their withdrawals added to
it. The server now refuses new holds when the lane is crowded **and** the call has just waited long
for a thread. Either sign alone would misfire, on a frozen host or on a busy machine. Releases are
never refused this way. Two runs each of `--rate 12500 --cores 2`, 50,000 pauses, under the same noise:

| Refuse beyond | p99, ms | `overloaded` | Outcome unknown | Controller, MiB |
| --- | --- | --- | --- | --- |
| A full lane only | 459; 1,500 | 0; 167 | 0; 637 | 192; 280 |
| 1,024 calls and 10 ms | 287; 609 | 6,809; 12,677 | 0; 0 | 121; 134 |
| **2,048 calls and 40 ms** | 748; 1,400 | 7,793; 10,632 | 0; 333 | 206; 222 |

The stricter rule is better here, but it also refused 14% in a run beside which the first rule served
everything. A refused pause counts against a storm on a busy machine, which is far more common than a
controller out of CPU, so I took the milder rule. That last step is judgement, not measurement.

## A quiet machine was worse

Those runs looked good partly because the busy machine slowed the flood too. They also pinned the
controller after it had started 32 threads. I started it on two cores, gave the clients the other 30 of
an idle machine, and added floods of large, deep and slow bodies. The flood now got up to 80,000
refusals a second, and pauses timed out behind them.

A refusal is cheap, but it is a ready task, and 12,000 of them stood before each step of a pause. So
refusals, token checks after a wrong one, handshakes and the reading of refused bodies now pass a
turnstile: two at a time for each thread, and each yields first. A flood that waits for its answers then
sleeps instead of queueing. The pauses' p50 and p99 in ms, as the worst of three runs:

| Flood | Before (df57507) | With turnstiles (0e5405d) |
| --- | --- | --- |
| Reads of one guest | 318, 1,000 | 15, 54 |
| Lists | 732, 1,500; **583 of 3,000 unanswered** | 3.3, 8.4 |
| Wrong tokens | 346, 1,400; **23 unanswered** | 3.1, 8.4 |
| Pauses of one guest | 886, 1,500; **812 unanswered** | 35, 194 |
| Bodies of 1 MiB | 727, 1,200; 291 MiB | 4.0, 119; 157 MiB |
| Bodies that never end | 2.2, 355; 396 MiB | 4.1, **883**; 214 MiB |

Served reads rose from at most 1,500 a second to over 10,000. The price is that a refusal under such a
flood takes 750 ms instead of about 50.

The last row is a trade. A slow body costs some 70 KiB with its connection, and 8,192 were allowed; with
32 threads, 5,000 killed the controller at its cap. Keeping 2,048 bounds the memory, but the evicted
clients reconnect, which turns a sleeping flood into one of handshakes.

Giving a connection fewer streams, or running its streams inside its own task, were only reasoned about.
The first moves the queue into the client, where a pause waits unseen. The second holds a connection to
one core.

## Wrong guesses

- With the smaller lobby alone, **no** pause got through the flood of slow bodies. Over 1,024 handshakes
  were waiting for the CPU, and each newcomer evicted the oldest before it could finish. The clients of
  a dead controller could have done the same. Accepting now passes the turnstile too, so the crowd waits
  in the kernel's backlog.
- With turnstiles, a flood of lists still cost a pause 150 to 330 ms. The two builders of lists handed
  their turns straight on; my reading is that tokio, which runs a task that was just woken first, then
  neglected its other queues. One yield between turns made it 2 ms.
- One HTTP/2 connection carried 10,000 commands a second, and at 25,000 left up to 66% of pauses
  unanswered with no refusal at all. My first comparison with four connections showed no gain, and I
  nearly dropped them. With the refusals above in place, four served all 50,000 on 16 cores.
- I bounded the number of slow bodies and the size of each, and forgot their product: a drain's body
  may be 4 MiB. 300 unfinished ones of 1 MB took the controller to 358 MiB. With a lobby of 16 for
  large bodies the same client took it to 82 MiB.
- Refusing an oversized body at once is not a clear refusal. Closing a socket with unread bytes resets
  it, and a client that was still sending saw only that. The server now discards the rest for 2 s.
