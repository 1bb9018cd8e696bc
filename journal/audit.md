# An audit that has not seen the code

## The problem

The history checker was written beside the engine, and can share its assumptions. The audit in
`testing/audit/` was written by a model from the documents and the API's replies alone. It has no failpoints,
no proxies and no record from the vCPUs, so it had to find other ways to aim, to time and to judge.

## Reaching the switch-over from outside

A quiet handoff lasts about 3 ms, so a random fault seldom lands in one.

| Option | Result |
| --- | --- |
| Aim faults at hosts that have two copies of a guest | Five runs of 25 to 45 s drew 0 to 5 `switching_over` refusals each, and mostly hit the copy. Kept for the first half of the storm. |
| Poll until the migration's hold shows, freeze the control plane, then strike | Six runs of 70 s, half of it spent so, drew 0 to 26. One reached the rarest path, where a source saves the last copy of a lost guest. Chosen for the second half. |
| Failpoints | Not built: the audit must run on the binary that users get. |

The counts are a rough sign only, since the runs differ in length and a refusal needs a long stall.

## Timing a pause from a starved client

With 49 Python threads on a machine at a load of 200 to 400, one call took 1.93 s by the client's clock
and 1.70 s by the kernel's. Slack on the 2 s would have weakened the rule. The audit reads the times of
the last bytes sent and received from `TCP_INFO` instead, and allows none.

## Making a final pause overrun

The rule that an attempt takes at most four final pauses passed in four runs, and meant nothing: all
542 attempts that they showed had taken one. A drill now lets the destination's daemon run for 1 ms in
every 34, with a blackout limit of 40 ms.

| Guest | Of 8 moves |
| --- | --- |
| Writes at the default rate | 5 aborted before any pause, since the copy looked too slow. 1 had a pause lifted, and none took a second. |
| Writes 8 KiB/s | 7 were paused again, and 4 of those aborted at the fourth. Chosen. |

## Fast links

The drills need a copy that lasts seconds, which at 10 Gb/s takes gigabytes of guest (reasoned, not
tried). So they keep their slow link, and the hosts restart on the fast one for the storm.

## Finding restarted nodes

A forked process deals the storm's faults, so the audit must learn the pids of the nodes that it
restarted. It used to search `/proc` for their data folders, and asked whether a node lived only before
striking it. An etcd member that died by itself after its last restart would have gone unseen, as two
others still serve. The dealer now hands over its pids, and every node must be alive at the end.

## What it found

No run broke P1 to P5. Every finding was a reply that was wrong or undocumented:

- `executing` was true under a reboot's hold, in 4 of 5,867 looks of the first run.
- A repeated uncordon answered `cordoned: false` with `safe_to_reboot: true`.
- For about 0.2 s after the ledger came back old or empty, the list of hosts showed wrong cordons.
  Three of four runs of two minutes on the embedded ledger saw it, and no shorter run did.
- A 401 closed its connection without saying so.
- The documents lacked three exceptions for repeats: a lapsed renewal, a snapshot whose file is gone,
  and a create after the ledger lost its disk.

Two more came from eight runs with storms of 65 s, four of them on fast links. Both
were in those four, where runs made 391 to 585 moves against 264 to 337, and ten runs of 30 s had shown
neither:

- 0.1 s after the ledger came back empty, the list of hosts showed three hosts that it knew only from
  their moves, one of them without its cordon.
- The repeat of a snapshot whose file was gone said `not_found`, as if of the guest, once the guest had
  moved. It takes no fault, and is now a drill.

Three more came from repeating each request after what it names had gone, and none takes a fault in flight: a
restore got `not_found` though its guest lived, an expired token was made anew, and a retired host's snapshots
stayed `unreachable`. The first showed because the guest that it left behind set off a false alarm in a rule.

## A drill that needed luck

The drill for lifted final pauses let the destination run 1 ms in every 35, and wanted one retried pause in 30 moves.
It failed in CI. The engine rightly takes no final pause unless a whole round fits one snatch:

| Build | Moves with a retried pause |
| --- | --- |
| 0.2.0, release | 21 of 90, and 8 of 120 |
| 0.2.1, release | 12 of 120 |
| 0.2.1, debug, as in CI | 4 of 90, and 1 of 120 |

The last pages need the guest's process and then the destination. So the new drill runs those two only in turns, and
no final pause can pass unseen. My first version was weaker than the old drill in one way, which a check by mutation
found: it waited for a lift however late that came. It now times the holds.

## Wrong guesses

- That a process is frozen when `kill(SIGSTOP)` returns. A "frozen" daemon granted a pause 2 ms later.
  A fault now waits until every thread has stopped.
- That a name means one guest for a whole run. A repeated create after a lost ledger gave the name to a
  second guest, and six rules blamed the first. Guests whose create is repeated are now called by id.
