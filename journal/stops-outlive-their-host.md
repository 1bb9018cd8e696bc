# Stops outlive their host

## The problem

A model that tried 0.4.0 as an operator cut a host's power and ran `host recover`. A VM that its tenant had powered off came back
running, and so did one that was paused for abuse. Run state lived only in the guest's process. A saved copy had the same fault for
any stop that came after its seal.

## Where the copy goes

| Option | Verdict |
| --- | --- |
| The ledger | A pause must not wait for it, and a command that is sent to a host with no controller up could not be copied. |
| The controller that routes the command | It sees neither a host's own API nor a tenant's power-off. |
| The host's own disk | It is away just when it is needed. It is one of the copies. |
| Hosts chosen by the guest's id | A move would need no new copies. But each host would follow the health of about 60 others, and the set would have to travel through processes and hosts of 0.4.0. |
| **Four neighbours of the guest's host** | Chosen. The answer to a heartbeat names them, and hosts talk to each other. |

Only the last was built. The daemon reads the stops from the process's status, so a process of any release is covered. A VM's own
stop is found by a look four times a second, or by the call that would show it.

## Which copy is the last

The highest of generation, epoch and edition wins, so a late copy undoes nothing. That is not enough: the host with the newest
copy may be silent, while one that missed it says "running". So each copy names the hosts that keep it. A stop is durable once most
of them have it, and a recovery trusts a copy only if so many answer that one of them would have had a later one. Otherwise it holds the guest.

- **Neighbours change.** The old set could still vouch for its copy, so no stop is durable until most of each former set has a newer
  one, or is retired.
- **A move.** The source may be cut off with a sealed copy, which it later saves. It counts as a former set of one. So a saved copy
  whose source has heard of nothing later is trusted, and the usual death in a switch-over holds no guest.
- **An old disk.** A copy that a host has read from disk may be old, so one more vote is needed, unless all have answered. Leaving
  such copies out would have held every guest after a site's power cut.
- **A keeper that restarts** takes only copies that name its new daemon, so that no old message can pass for fresh.

Writing to all and reading from one would hold fewer guests. But then one silent neighbour makes every stop of four hosts
`durable: false` until it is back or retired, since it could vouch alone.

The price shows in a cluster of three. If the guest's host has rebooted and a second is away, a guest that was running comes back held.

## What it costs

A pause with a ttl costs one look-up in memory. The storm of `stillpoint demo` has only pauses without one, 200 a second. With debug
builds on a busy machine, in one run each:

| | Before | After |
| --- | --- | --- |
| A pause, median and 99th percentile | 1.9 and 4.5 ms | 5.6 and 13.4 ms |
| The drain over its floor | 1.02 | 1.02 |
| The daemons' CPU time | 9.0 s | 22.4 s |

A faster storm shares more of its calls and writes, but has not been measured.

## Wrong guesses

- One reading of the process for each pause seemed cheap. With 1,024 holds on one guest, pauses timed out. Those that wait together now share a reading.
- A hold that keeps its stamp seemed enough for its owner. But a guest that is booted afresh has a new id, and clients resume by id.
  The withdrawal of a pause that failed as its host died goes by id too. Both now follow the lost guest's grave to its successor. Its record
  served first, but a testing model showed that a lost ledger does not get that back.
- An empty list of neighbours was ignored, so that a short silence changes nothing. A retired last neighbour then stayed for good, and
  every guest came back held. The host now asks whether it is retired.
- Only copies of the newest generation voted at first. That held guests whose source was cut off but had lost nothing.

## Left

- A stop that was answered `durable: false`, or that a VM made after its daemon last reached another host, can be undone. To the others, a host that
  died looks like one that was cut off first. The only cure is to hold every VM of every dead host.
- If every copy of a durable stop is on a disk that was rolled back, it is gone.
- A retired host that reaches no other node still takes commands for its old copies. It cannot tell that from an outage of all the others, in which its
  own API is the only way to stop a guest. The answer misleads only if the guest was recovered on a wrong word that the host is off.
