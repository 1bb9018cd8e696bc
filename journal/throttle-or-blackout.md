# Slowing a guest against stopping it

## The problem

A guest that out-writes the link must give something up: some of its speed for a while, or all of it for a moment. The usual rule is to pause as soon as the rest fits the blackout limit, and to throttle only if it never does.

Measured with the copy as of commit a544e87, which has every rival behind a `TRY_*` variable, with `stillpoint lab run scenarios/NAME.toml --json` on a quiet 32-core AMD EPYC virtual machine (AVX2, no AVX-512) whose memory had been touched once. Each number is one run; where there are several, all are given.

## Options

| Scenario | Rule | `ratio` | Longest stall, ms | `least_progress` | `lost_work.overall` |
| --- | --- | --- | --- | --- | --- |
| `hot` | Pause once it fits 300 ms (`TRY_PAUSE_WHEN_IT_FITS=1`) | 1.280 | 166 | 0.27 | 2.6% |
| `hot` | Limit to 60% of the link (`TRY_ALLOWANCE=0.6`) | 1.144 | 8.8 | 0.28 | 5.9% |
| `hot` | **Limit to 35%** | 1.098, 1.109 | 7.9, 9.8 | 0.15, 0.15 | 5.4%, 5.7% |
| `hot` | Limit to 10% (`TRY_ALLOWANCE=0.1`) | 1.067 | 7.5 | 0.07 | 5.2% |
| `night` | Pause once it fits | 1.053 | | | 0.22% |
| `night` | Go on while rounds shrink | 1.049, 1.052, 1.053 | | | 0.20%, 0.24%, 0.24% |

On `night` the rule makes no difference: after the two rounds that every copy has, the last pages take 2 ms under either.

## Choice

A limit of 35%, begun as soon as the cold pages are through and the guest spoils more than half of what is sent.

The long pause loses half as much work, which I had not expected. But it stalls the guest twenty times as long, and the drain takes a sixth longer, because rounds that get nowhere use the link before the limit begins.

Among the limits, the work lost is nearly the same: a stronger one takes more for a shorter time. So the choice is between the drain's time and how deep the dip is. At 10% the guest makes under a tenth of its writes for a quarter of a second, which is close to a freeze under another name. At 60% the drain barely meets its target of 1.15. 35% leaves room on both sides.

## Guards against a needless limit

A limit on a guest that does not need one is a stall that we caused. Working through the rule before the first run found two ways to get one. A single late round looks like a slow link, and a reboot dirties 4 MiB at once and looks like a hot guest. So it takes two rounds in a row that do not shrink, and the link's rate is the best seen of late rather than the last. A limit is also refused if a vCPU would wait for one page more than a quarter as long as the blackout that it is meant to shorten.

On a host that is starved of CPU, guests that write little are still limited, since the copy really is slower than they are.
