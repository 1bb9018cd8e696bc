# A controller that is short of CPU

## The problem

With 10,000 hosts on a machine that was also compiling, 359e0a19 called healthy hosts silent 19,528 times, aborted 2,027 moves, and did not
finish its drain. A late answer makes a host try the next controller, which costs a handshake and the same work again.

## What was tried

`lab swarm --copy-time 200ms`, with all five controllers pinned to one core as the drain begins. With 3,000 hosts they otherwise use 4.3 cores
for 1,151 moves a second. Each row adds to the one before, and its changes were not measured apart.

| Build | Hosts | Outcome |
| --- | --- | --- |
| 359e0a19 | 3,000 | Not done in 50 s. Controllers took each other for late or dead 20 times. |
| A window of new moves that holds queueing at 80 ms; waits that grow with recent delays | 4,000 | The drain was refused: etcd's members seemed silent. |
| etcd's client on a thread of its own; fewer heartbeats when late | 4,000 | No false silence, but not done in 80 s. |
| The same | 3,000 | One controller stepped aside, and 746 false silences followed. |
| **Longer waits for all of a host's calls; no verdict while starved; no stepping aside for others that lag too** | 3,000 | 168 moves a second, twice. No false silence, abort, lost share or refused pause. The longest pause took 0.56 s. |

That is 15% of the rate on 23% of the CPU, where a fifth was the aim. Heartbeats alone take half of that core.

## Wrong guesses

- **That pings tell busy from dead.** They wait in the same queue as calls. Only the time that recent answers took tells.
- **That the window would do alone.** At its smallest, views still lagged by up to 2 s.
- **That hosts were patient.** For three rows only heartbeats had the longer wait. A unit test found that, and no profile did.

## The price

A controller whose timers have just run 200 ms late calls no host silent, so a death went unnoticed until it had recovered. That was [bounded later](swarm-at-full-size.md#a-starved-controller).
A noted delay halves every 5 s. Where nothing has been slow, every limit is as before.
