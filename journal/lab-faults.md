# Faults on real processes, without root

## The problem

The promises are about crashes, freezes and partitions at exact steps of a handoff. The simulator
covers far more orders of events, but only of the code above its traits. Signals, sockets, TLS,
`/proc`, redb, etcd and the guest process are below them. The faults had to hit real processes, on a
machine where we are not root, with dozens of labs running at once.

## Partitions

The proxies have since been [replaced](lab-network.md). The guess below, that a real partition is the easier one, was wrong.

| Option | Verdict |
| --- | --- |
| iptables, `tc`, network namespaces | They need root, or user namespaces, which many machines and containers switch off. Not tried. |
| A switch inside our network layer | It tests the code with a part that production lacks, and cannot reach etcd. Not tried. |
| A proxy for each pair of nodes | 160,000 listeners at 400 hosts, and each node would need its own list of addresses. Not tried. |
| **One proxy in front of each node, and an address of its own for each node** | Chosen. Nodes dial from their own address, so the proxy knows both ends. |

The proxy holds data instead of dropping it, and delivers it on heal. That is what TCP does across a
real partition, and it is the dangerous case: a pause or a request to commit arrives seconds after its
sender gave up. The proxy's kernel goes on acknowledging, so keepalives never fire and only the
daemons' own deadlines end a wait. A real partition is easier to notice than ours.

### Two collapses of our own making

etcd cannot be told which address to dial from, so the proxy traces each of its connections to a
process. The first version read `/proc/net/tcp`. The first table on etcd then failed ten cases in a row,
with pauses that took up to 6.6 s. The first guess was a stalled disk, since 48 etcd members were
syncing to it, but I/O pressure was 3% and the kernel's CPU share was high. The read costs 13 ms with
only 390 sockets, because it walks the whole hash table. When the machine was busy etcd gave up on slow
connections and dialled again, and each dial cost another read. Asking sock_diag for the one socket
takes 12 µs. (Commit 1709df1 has the slow way.) The same change gave each case a runtime of its own,
so which of the two mattered more was not measured.

The second collapse had the same shape. A connection that etcd had already closed was not found, and a
miss searched all processes again, under a lock. Once the queue was longer than etcd's patience, every
connection was a miss, and one lab in 320 never formed a cluster. Now a miss costs as little as a hit.

Neither would have shown on a quiet machine. The load average was near 300 on 32 cores.

## Faults at a step

| Option | Verdict |
| --- | --- |
| Poll the migration's phase, then strike | Three of the five steps last microseconds. Not tried. |
| Failpoints that crash or sleep, as the `fail` crate's do | The process would hurt itself, and could not hurt another node: "kill the ledger when the source has sealed" is most of the table. Not tried. |
| **The host reports the step and waits; the lab strikes from outside** | Chosen. The hook is 20 lines and knows nothing of faults. |

The host's own timers keep running while it waits, so a slow injection shows as a blackout that overran
and never hides one.

## Leaving nothing behind

Guests are built to outlive their daemons, and an outside check restarts daemons from `argv` itself, so
neither process groups nor `PR_SET_PDEATHSIG` reach everything. A pid namespace would, but not without
root or user namespaces, and pids in `lab.json` would be wrong outside it. These were reasoned about,
not built. The lab instead knows its processes by their arguments (a data folder inside the lab's, or
the cluster's id), and a reaper process sweeps when its pipe from the lab closes, which the kernel does
even on SIGKILL. The reaper also holds the folder's lock. Otherwise a new lab in the same folder could
start just in time to be swept.

## Full and stalled disks

A small tmpfs needs root. `RLIMIT_FSIZE` can be set from outside, but it also limits memfds and is
inherited by guests, so it would break what a full disk leaves alone. A preloaded library of 50 lines
fails or delays writes under one folder, and the binary under test stays the one that ships.

It found the one hang of the first round. Daemons wrote log lines on their runtime's threads. With the
log on a stalled disk, a destination started its guest and then never reported that it had, because a
log line came between the two. The design said that the authority never waits for a disk, and nobody had
counted the log as one.

## Measuring a stall

A client's pause that is in force at the seal hides the stall, since the guest was not meant to run.
The table shows it: with faults of 100 ms, stormed guests often report a stall of 0. So the table has
both `running`, in which nobody touches the moving guest and the callers work on bystanders, and
`stormed`.

## What the table taught

The 2 s rule is about attempts that do not commit. A destination that can send but not hear, from
`verified` on, still asks for the commit and gets it, and the guest stands still until it hears again
(5.0 s, the length of the fault). Some message is always the last, so no protocol closes that window.
The table excuses that one cell, and only if the attempt did commit.

With three controllers, a pause that one controller had explicitly refused after 1.45 s was sent to the
next, which could not answer in the time left. A clear refusal became an unknown outcome, once after
2.02 s. With one controller there is no next, so only the table on etcd could show it.

## Can the table fail?

The first full table passed all 320 cases, which proves little until it is seen to fail. We built four
of the patches in `testing/sim/planted` into the binary, and played 24 cases on each
(`--step sealed,verified --node source,destination,ledger --fault partition`).

| Planted bug | Cases that failed |
| --- | --- |
| `destination-starts-early` | 14 |
| `source-resumes-on-timeout` | 4 |
| `sampled-run-state` | 1, by luck: a pause has to fall inside the final pause |
| `hold-stays-behind` | 0 at first, then 12 |

The miss was a real gap: no caller in the table gave its hold a time to live. Paused and suspended guests
now carry such a hold through every case.

A second gap showed in the numbers: freezing "the controller in use" just before commit stalled a guest
for 81 ms, although a host waits 700 ms for a silent controller. The table had picked the one to which
the host had sent the most bytes, and most bytes were replies to the callers' pauses, spread evenly. It
now picks the one that the host last called, and such stalls reach 780 to 980 ms.
