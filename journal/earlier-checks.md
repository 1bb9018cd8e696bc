# Runs of the checks that the manual used to list

These figures are from several builds before 0.5.0.

## Under a flood

A controller on two cores, which dies if it allocates over 512 MiB, is sent 500 pauses a second for 6 s,
each with its resume. Meanwhile other clients flood it and never back off.

```sh
cargo build --release --bins --example api_load
target/release/examples/api_load target/release/stillpoint
```

| Flood | Calls kept open | Pause p50, p99, max (ms) | The flood's slowest answer | Resident |
| --- | --- | --- | --- | --- |
| None | | 2.4, 3.5, 5.4 | | 28 MiB |
| Reads of one guest | 20,000 | 14, 69, 109 | 0.9 s; served or `overloaded` | 133 MiB |
| Lists | 20,000 | 2.2, 3.3, 6.4 | 1.3 s; served or `overloaded` | 127 MiB |
| Wrong tokens | 20,000 | 3.7, 15, 24 | 1.3 s; `unauthorized`, or closed | 138 MiB |
| Holds on one guest | 20,000 | 110, 453, 663 | 1.5 s; `overloaded` past 1,024 | 134 MiB |
| Bodies of 1 MiB | 500 | 3.8, 77, 147 | 0.25 s; `invalid` | 163 MiB |
| Bodies nested 5,000 deep | 500 | 3.0, 29, 92 | 0.14 s; `invalid` | 30 MiB |
| Bodies that never end | 5,000 | 3.4, 623, 692 | 1.6 s; `overloaded` | 250 MiB |

No pause was refused. Each figure is the worst of three runs on an idle 32-core AMD EPYC virtual
machine, with clients and hosts on the other cores. In the last three rows every call of the flood is a
new TLS connection, and a client that connects then waits behind them. So keep a connection open for
pauses.

## The swarm

40,000 hosts, 600,000 guests and five controllers, with etcd 3.4, on an AMD EPYC virtual machine of 32 cores that ran nothing else.
Each drain moved 45,000 guests, and none aborted. Each figure is one run, of [builds on the way to this version](swarm-at-full-size.md).
Release 0.4.0 took 75 to 104 s, with 18 to 25 ms of controllers' CPU a move, in three runs that were not in turn with these.

| | 200 pauses a second | `--pauses 5000 --skew` | `--copy-time 200ms` |
| --- | --- | --- | --- |
| Drain | 33.6, 33.1 s | 34.8, 36.1 s | 20.2 s |
| Moves a second | 1,341, 1,361 | 1,294, 1,248 | 2,229 |
| Longest that a source stood idle | 0.9, 0.9 s | 0.7, 2.3 s | 4.2 s |
| Pause p99 | 95, 80 ms | 334, 223 ms | 105 ms |
| Pauses refused | 0, 0 | 11, 0 | 0 |
| Controllers' CPU a move, with heartbeats and pauses | 4.4, 4.1 ms | 7.1, 8.0 ms | 3.2 ms |

With copies of 3 s, the limit of 5,000 in flight allows 27 s. With short ones, etcd's one applying thread seems to be the limit.
Idle controllers used 1.1 to 1.8 cores together. One had up to 1,174 MiB, and started cold in 6.5 to 7.5 s.
`--controller-cores N` starves them during the drain.

100,000 hosts with 1,500,000 guests have joined 12 controllers, each on a machine of 8 cores, which then used 1,220 MiB each.
**No drain has finished at that size.** The one try came before [a cause of its collapse](handshake-storm.md) was removed.

## Takeover

With `--faults`, a controller and etcd's leader fail together. `takeover_s` runs until each of that controller's sources has begun
a copy more than 1.5 s after the failure. The tests hold it under 5 s for 400 hosts. It was not measured for a larger swarm.

## etcd's versions

`STILLPOINT_ETCD=PATH cargo test -p stillpoint-etcd-member` runs the conformance and fault tests against any etcd. They
pass on 3.4.23. Version 0.2.1's tests also passed on 3.5.16 and 3.5.30; this version's were not run there. No 3.6 or
later was tried.

With `--rollout`, 8,000 hosts took 1.003 moves a guest, and 0.8 s for the dry run. At 40,000 hosts one run ended in 217 s.

With `--hosts 2000 --copy-time 200ms --outage 10s` and 1,000 open files a controller, none had more than 937 open in three runs on a loaded machine.

## Models

| Arguments | Bounds | States |
| --- | --- | --- |
| `authority` | An operator, a sleeper, a snapshot, a reboot and an engine's death | 1,279,553 |
| `handoff --faults 4` | One attempt | 1,355,905 |
| `handoff --faults 2 --commands 2` | Leases, resumes and a deletion | 2,276,857 |
| `handoff --attempts 2` | One fault; onwards, back or after a recovery | 4,367,159 |
| `handoff --attempts 2 --released` | The same, with a guest of version 0.2 | 3,133,123 |
| `handoff --ledger --faults 2` | | 3,443,123 |
| `handoff --ledger --faults 2 --released` | An upgrade at each step | 2,801,618 |
| `handoff --ledger --ledger-faults 1` | One fault, and a restart on any disk or writes lost unnoticed | 7,613,591 |
| `handoff --ledger --faults 0 --ledger-faults 2` | | 999,492 |

None breaks a rule, and each handoff search takes under 80 s on 7 threads. Two attempts with two
faults did not finish in five minutes. Three callers with repeats need more than 18 GiB, so the tests
take them in pairs.

## The simulator

These figures are from seeds 61,000,000 to 61,099,999 on commit b1478cf, which took 5 minutes on 12 cores in a release build. None failed, nor did 30,000 rollouts from 62,000,000.
[The journal](narrow-excuses.md#left-open) lists seeds that have failed on earlier commits.

| Case | Seeds that reached it |
| --- | --- |
| The other machine died, and nobody knows that the guest never ran there: saved by its source; by its destination | 360; 444 |
| The guest went on at the other host, and died there: likewise | 467; 700 at most |
| The other copy died after a pledge: likewise | 52; 80 |
| A copy is saved because its own host was given up: likewise | 5; 5 |
| A recovery loses no write; loses later ones | 756; 912 |

The ledger had 323,515 attempts as cleared and without an outcome: half of them for at most 23 ms, 99% for at most
7.9 s, and the longest for 47 s. A single fault lasts up to 16 s.

## Fuzzing

libFuzzer ran each target for 12 minutes on commit b80dceb, with overflow checks, and found nothing.
The targets use no sanitizer.

| Target | Parser | Inputs | Edges |
| --- | --- | --- | --- |
| `units` | Sizes, rates and durations, with a round trip | 26,821,679 | 445 |
| `snapshot` | The snapshot file | 7,068,872 | 221 |
| `history` | The history file, and the checker on it | 18,150,255 | 5,215 |
| `scenario` | Scenario files | 10,969,067 | 3,351 |
| `page_stream` | Everything that a destination reads | 1,778,531 | 1,586 |
| `guest_frames` | The guest's socket | 28,374,293 | 890 |
| `parcel` | The run state and receipts that travel | 121,508,180 | 1,250 |

## The fault table

These come from a release build on idle 8-core machines, with the table split by `--step`. On the embedded ledger all
1,254 cases passed, in 5 minutes on three machines with `--jobs 16`.

| Embedded ledger | p50 | Maximum |
| --- | --- | --- |
| Stalls without an allowance | 1 to 300 ms, by step | 523 ms |
| Stalls with one | 5,013 to 5,058 ms | 5,202 ms |
| From the step until the outcome, once cleared | 3,655 to 4,387 ms | 7,972 ms |
| From the end of the fault until nothing is left of the attempt | 311 to 339 ms | 3,094 ms |

On etcd, with `--jobs 9` on six machines, 1,492 of 1,518 cases passed. The other 26 failed in a move that met no fault, and missed its
blackout limit or deadline for want of CPU; 25 of them on the slowest machine, 15 while it also ran a second table. There, 104 cases with `--jobs 5` all passed.
A lab on etcd takes most of a core, so give each job two. [The journal](sick-control-plane.md#the-table-on-etcd) has the details.

| etcd | Cases | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| Stalls without an allowance | 732 | 57 ms | 624 ms | 904 ms |
| Stalls with one | 59 | 5,148 ms | 5,764 ms | 6,313 ms |
| Cleared and open, under a fault of etcd's leader or one controller | 316 | 0.9 s | 2.3 s | 4.0 s |
| The same under a fault of one host | 496 | 2.4 s | 4.5 s | 4.7 s |
| The same under faults of the whole ledger, a rack or two nodes | 422 | 8.6 s | 13.6 s | 27.0 s |

"Cleared and open" runs from the step until a client that polls saw the outcome, with a deadline of 4 s and faults of 5 s.

The single faults of hosts follow, from a debug build on a busy machine (`--state running --node source,destination`). The guest ended on `S`, the source, or `D`, the destination. Numbers are its longest stall in ms.

```text
                          final_pause sealed      verified    given       committed
source-kill               S 16        S 8         S 17        S 5180      D 23
source-power_off          lost        lost        saved       saved       D 52
source-freeze             S 5020      S 5016      S 5021      S 5030      D 20
source-partition          S 230       S 305       S 305       S 5050      D 18
source-mute               S 231       S 302       S 511       S 513       D 16
source-deafen             S 230       S 304       S 304       D 11        D 16
source-link_reset         S 230       S 304       S 303       S 5050      D 15
source-wipe               S 14        S 21        S 13        S 5155      D 48
source-reimage            lost        lost        saved       saved       D 39
source-retire             lost        lost        saved       saved       D 71
source-kill_guest         lost        D 77        D 49        D 32        D 158
source-freeze_guest       S 5027      D 51        D 93        D 44        D 43
source-cut_path           S 228       S 303       S 303       D 73        D 24
source-cut_rack           D 30        D 40        D 26        D 43        D 15
destination-kill          S 226       S 303       S 304       D 5151      D 5223
destination-power_off     S 230       S 305       S 305       saved       saved
destination-freeze        S 228       S 307       S 305       D 5151      D 5085
destination-partition     S 232       S 307       S 303       D 5092      D 34
destination-mute          S 228       S 309       S 302       D 75        D 29
destination-deafen        S 230       S 302       S 519       S 532       D 12
destination-link_reset    S 229       S 302       S 304       D 5099      D 14
destination-wipe          S 230       S 306       S 308       D 5112      D 5135
destination-reimage       S 228       S 305       S 305       saved       saved
destination-retire        S 230       S 306       S 306       saved       saved
destination-kill_guest    S 19        S 90        S 98        S 100       S 32
destination-freeze_guest  S 231       S 308       S 518       S 533       S 512
```

## The soak

`stillpoint soak --operations 1000000000 --seed 2` took 9 minutes on 16 shared cores, at commit
3427136. It found no hang, no step under a hold and no sleeper woken. The tests run a short slice.

| | Count |
| --- | --- |
| Pauses and resumes | 1,000,229,046 |
| Pauses that stopped a running guest | 257,305,466 |
| Stops of any kind that found a vCPU inside guest code | 28,144,935 |
| Suspensions, snapshot holds, migration holds and resets | 4.6, 4.6, 2.3 and 5.9 million |
| Stale resumes and wakes, all refused | 23,087,137 |
| Stops that were refused for a slow vCPU | 0; the slowest took 188 ms |

## What users wait for

From `testing/bench/guest_waits.py`: the median of five, in ms, on a 32-core AMD EPYC virtual machine with
Linux 6.18. The calls go through a controller's API, for running guests that are 70% full.

| Guest | Create | Checksum | Snapshot | Restore | Delete |
| --- | --- | --- | --- | --- | --- |
| 2 vCPUs, 4 MiB | 5.5 | 1.7 | 7.4 | 7.1 | 2.7 |
| 2 vCPUs, 256 MiB | 14 | 5.7 | 129 | 50 | 4.5 |
| 64 vCPUs, 4 GiB | 109 | 50 | 1,595 | 641 | 19 |

| Other waits | ms |
| --- | --- |
| `stillpoint guest create`, `list`, `pause` and `delete`, for the smallest guest | 14, 8.5, 7.4 and 11 |
| A host daemon's start, until it serves the one guest that it found | 22 |
| The same with 1,000 guests | 83 |

The largest snapshot is written at 1,800 MiB/s, where plain writes and one sync reach 2,200 to 2,500.
It flushes as it goes, so that the ledger's commits never wait long behind it. The restores read from
the page cache.
