# A sick control plane

## The problem

A controller that was slow kept its share of a drain, one that was cut off kept it for 2.5 s, and etcd kept a leader with a
slow disk for as long as that sent heartbeats. Each cost more than a dead node would have.

## A slow controller

| Option | Why not |
| --- | --- |
| A fixed limit on its lag | A ledger that is slow for all would empty every controller. |
| Remove a silent one sooner | Removal aborts the moves that it has recorded and not begun. |
| **Stay listed, but stand aside; judge by the others' lag** | Chosen. It costs two calls to hosts with each beat. |

One that is aside keeps beating, so it knows when it is well again. One that is short of CPU is well only while it has no work,
so each relapse keeps it away four times as long. At most half step aside, or overload would push all work onto the last one.

I first asked for three slow beats in a row. A path that stalled every 200 ms then made every other beat slow, and was never
found. It is now three of five.

## A slow leader

| Option | Why not |
| --- | --- |
| Change the leader whenever requests are slow | A busy ledger would change it for ever, and each change fails the requests in flight. |
| Each supervisor times its own disk | It cannot compare without writing to the ledger, and an etcd of the user's own has none. |
| **Controllers time every member when a request is slow** | Chosen. It costs nothing at rest. |

Reads are no measure, since they pass through the leader. So a member's figure is its answer to `Status`, and its mean sync by its
own metrics. With one timing, a machine at a load of 160 moved the lead of a healthy lab. So two must agree, unless one is plain.

A drain of 84 guests from six hosts, with a fault for 12 s. Three runs each, old beside new on one 8-core machine. No move aborted.

| Fault | Before | After |
| --- | --- | --- |
| None | 14.8 to 15.2 s | 14.7 to 15.0 s |
| etcd's leader runs for 20 ms in every 220 | 16.0 to 18.0 s | 14.9 to 15.3 s |
| A controller is cut off from etcd | 17.0 to 17.5 s | 14.7 to 15.0 s |

## A power cut

etcd served 1 s after its start, and moves began within about 2 s. Yet one drain of 15 s lost 15 s for an outage of 7. The planner had
dropped every step to a host that had not answered yet, and planned it onto the few that had: in a test, 67 guests on a host that should
get 20. It now waits for the gathering, and old plans go on meanwhile. Lists and changes still wait for that, about 3 s after etcd is back.
Its 2 s of quiet are what finds a host that the ledger has forgotten, so I left them.

On real machines a quarter night still lost 17 s with that fix, and 20 to 22 s without. etcd started about 9 s after the last moves had ended, and served a
second later. New moves began 3 s after that. The 1,200 copies that were under way had all been aborted, since a new incarnation clears no
earlier attempt, and doing them again took about 3 s. Adopting them would change the handoff's rules, and has not been tried.

## A host that hears again

The call that decided a silence lasted 1.5 s, on a connection that might be dead. Now a last call of 0.5 s decides, and a dial repeats its
SYN every 250 ms. A move or a create there meanwhile earns one more call. At first only open moves did, and the simulator fitted a whole move
into that call. No detector closes the window, since a host can return just before the write. So a refusal that rests on silence is retryable.
In two runs of the table on etcd, no case then failed so; 4 and 5 had before.

## The table on etcd

**Moves that missed their limit with no fault.** Nine labs on etcd fill eight cores: runnable threads waited 60 to 75% of the time. One machine
of six was slower, and failed 10 of its first 231 cases. With five labs, and 27%, it failed none of 104. A second run, with debug logs and the
copy's rate governed by delay, failed 24 of 1,265 in the same ways; 18 of them came together on one machine, for a cause that I did not find.

Every reason blamed the destination's verification, so I looked there, and then at the lab's hooks. Debug logs showed otherwise. Each round trip between
the hosts took 150 to 210 ms, even with no page in it. The last pages thus arrived just within the 225 ms after which a pause is lifted, and the
handoff's round trip could not fit. The reason now names the longest step, and the source lifts a pause that would not fit a second such trip.

**A stall of 5.8 s.** A destination had heard go, did not start its copy within 0.5 s, and renounced to a source whose daemon was dead. It now keeps
trying while that daemon refuses connections. Waiting for the source to ask would also cover a dead machine, but a mute source could then never get
its guest back from a hung copy.

## The rules as built: a slow controller or etcd member

Neither needs an operator at once. Look for `controllers_aside` and `ledger_members_serving` in the metrics.

| Sickness | What happens | Within |
| --- | --- | --- |
| A controller cannot reach etcd | The others set it aside when it has not written for 1.1 s. | 2 s |
| A controller is slow, or reaches no host | It times a write to the ledger, a call to two hosts and how late it wakes, twice a second. It steps aside when three of its last five timings are over 100 ms, and over four times those of the others. | 2 s; 3.5 s if it is slow only half the time. |
| etcd's leader has a slow disk, or is slow to answer | A request that takes over 100 ms has its controller time every member for 0.7 s. If twice in a row the leader's answer and sync take over 50 ms, and over five times another member's, that member gets the lead. Once is enough at over 0.3 s and 25 times. | About 2 s; 4 s more if etcd was already busy |

A controller that is aside serves calls and finishes its moves, but has no hosts and plans nothing. It returns once it has kept up
for 2 s. Each relapse within ten minutes makes that four times as long, up to 512 s. At most half of the controllers step aside by
themselves, and one returns at once if the others fail.

A ledger that is slow on every member moves nothing. A call that times out, and a move that aborts for want of clearance, then
name the members that do not answer, or the leader and its timings. An overrun names the longest step of the final pause.
