# A copy on real networks

## The problem

The copy had been tuned on loopback. Through the lab's switch, `lossy` was given up under CUBIC, final pauses waited behind their own
host's pages, and one lost packet stopped a guest for over 200 ms. The roofline is 1.046 for headers, and about 1.055 with the pages
that cross twice. A stall is at least two and a half round trips.

## The choice

BBR, one rate for each host that follows the delay, and pings behind a message. The rate feeds the schedule that a told link had
already, so a final pause goes first on any path. A window that the destination's confirmations clock was not built: at 10 ms and 0.1%
nearly every round trip has a loss, which holds up all confirmations behind it.

Each part off by itself, on 8 shared cores, two runs each unless one is given:

| Off | Measured | With it | Without |
| --- | --- | --- | --- |
| The governor | `network`, worst stall | 11 to 16 ms | 41, 54 |
| The governor | `whole-rack`, worst stall | 36 to 58 ms | 157, 227 |
| BBR | Ratio at 5 ms and 0.1% loss | 1.15 | 7.2 |
| BBR | `network`, ratio | 1.09 | 1.09, 1.09 |
| The 20 ms timer | Worst of 200 pauses at 1 ms and 1% loss | 18, 53 ms | 19, 14 |
| Pings | The same | | 48, 56 |
| Both | The same | | 220, 223 |

So pings alone tame TCP's timer, also on a kernel that cannot shorten it.

## What failed

| Tried | Result | Now |
| --- | --- | --- |
| Raising the rate by a fifth a step after a short calm | It swung between 40% and 170% of the link. Stalls of 25 ms. | The rise begins at 1%. |
| A target of 1 ms | Jitter alone was about that, and wore the rate down: `network` 1.18 and 1.44. | 1.6 ms |
| Letting a slow sender tolerate any delay | One CUBIC flow starved the copy to 1.3 MB/s. | At most 1.5 ms |
| Each stream's own least round trip | A stream that begins behind a queue takes it for the path. `whole-rack` stalled for 170 ms. | The host's least |
| Leaving a stranger's queue to BBR | The other flow kept 2 to 25% of the link. | A trial, and then half |
| Yielding at 2.5% loss, steeply | Behind a 1 ms buffer, ratio 1.45 with 4% sent twice. With no yielding, 1.13 with 32%. | 4%, gently: 1.19 with 10% |
| The kernel's pacing at 10 Gb/s | `night` with three hosts: 1.04 to 1.07, against 1.03 to 1.05 without | Only below 2 Gb/s |
| Trusting TCP's mean round trip | On saturated cores, copies fell to 1 MB/s and missed their deadlines. | Jitter is discounted, and no cap risks a deadline. |

I had guessed that a delay is either ours or a stranger's. The third kind, from a host that is short of processors, did the most harm, and
quiet machines never showed it.

## What it costs

- The guards against jitter probably lengthen the queue where many senders make jitter. Before them, `whole-rack` stalled for 31 to 43 ms in six runs.
  They may also hide a CUBIC flow behind a 5 ms buffer, which kept about 340 Mb/s before and 110 since.
- On slow links the next copy no longer waits for a handoff. With 80 hosts at 20 Mb/s on one machine, the ratio fell from 1.08 to 1.05,
  the median blackout rose from 5 to 14 ms, and CPU time rose by a fifth.
- `night` and `hot` on loopback are [somewhat worse than in 0.2.1](earlier-scenarios.md#real-networks). The next section looks for the cause.

## What loopback lost

One 32-core machine gave `night` 1.075, against 1.043 for 0.2.1, and `crowd` 2.73. I suspected the governor, and put each part of 6a4009c
behind a switch. These ran in turn on another 32-core machine, on fresh seeds.

| `night` | `ratio` | CPU, s | Median blackout, ms |
| --- | --- | --- | --- |
| 0.2.1 | 1.034, 1.034 | 74, 75 | 3.8, 4.0 |
| As it is | 1.035, 1.033, 1.038 | 66, 66, 68 | 5.1, 5.0, 4.6 |
| No governor | 1.039, 1.035, 1.041 | 66, 68, 66 | 4.4, 5.5, 4.9 |
| Turns of 256 KiB | 1.031, 1.042 | 74, 75 | 4.8, 5.0 |
| No pings | 1.043 | 67 | 4.4 |
| No pacing by the kernel | 1.042 | 68 | 4.7 |
| Reno for BBR | 1.035 | 65 | 4.9 |
| The timer of 200 ms | 1.037 | 67 | 5.0 |
| Reading every page | 1.037 | 71 | 5.0 |
| Turns of 256 KiB, every page, and no governor, pings or short timer | 1.034 | 78 | 5.0 |

The loss of ratio did not repeat, and the governor never set a cap. Turns of a whole batch save a tenth of the CPU. The median blackout is
1 ms longer than in 0.2.1 with every switch, so its cause is still unknown. On a third machine, whose cores waited 33 to 43 s a round for
their own host, `night` took 1.064 and 1.152. A busy machine may thus explain the 1.075, but nothing shows that it does.

`crowd` did lose. The columns are the second machine and the third:

| `crowd` | `ratio`; CPU, s; median blackout, ms; aborts | The same, on the third |
| --- | --- | --- |
| 0.2.1 | 1.70; 157; 14; 0 | |
| As it is | 2.03; 189; 45; 2 | |
| No governor | 2.14; 183; 40; 2 | |
| Long batches | 1.84; 153; 38; 1 (no governor) | 1.65 to 2.25; 159 to 206; 42 to 50; 1 in three runs |
| Long batches, and a lease for the first round | | 1.86, 2.40; 173, 215; 49, 58; 2 in two runs |
| No queued move, and that lease | 1.84; 177; 14; 0 | |
| No queued move, and long batches | 1.58; 146; 10; 0 (the lease, no governor) | 1.68, 2.01; 157, 183; 12, 14; 0 |

So there are two causes, and neither is removed:

| Cause | It costs | Why it stays |
| --- | --- | --- |
| [Always queueing one move](idle-links.md#always-one-queued) | Blackouts three times as long, and the aborts | It gains 0.08 of ratio at a round trip of 10 ms. A rule that allows for the round trip could have both, and is not built. |
| Turns of 5 ms in place of 40 | A fifth more CPU | Batches and turns of 40 ms, where the rate is the host's own limit, failed two tests: of a cut link, and of yielding to a queue. |

With those long batches, one run each gave `network` 1.080 with a stall of 12 ms, `lossy` 1.135 with 51 ms, `racks` 1.077 and `night-mixed` 0.72.

## Sparse guests and early verdicts

43 MB of data in 4 GiB took 4 to 38 times the floor, and takes 1.4 now. The source read every page, and the destination cleared every huge page.
The stand-in now tells which pages it ever wrote. A machine that cannot is read whole, as before.

That count also lets a copy know early that its deadline is out of reach. My first rule compared the rest with the time left, and a property
test with link faults made it advise the very deadline that had just failed. It now judges the whole first round by the whole time allowed.
