# Cold pages first

## The problem

A page that is written after it was sent crosses again. In address order the first round sends hot pages as early as any others, so nearly the whole working set crosses twice. For `hot.toml` that is 1 GiB on top of 5.6.

## Options

- **Address order** (`TRY_ADDRESS_ORDER=1`). The dirty log is still read every 5 ms, so a page that is written before its turn crosses once. The dirty limit can begin only in the second round.
- **Cold pages first.** Each page has a count of the readings of the log in which it appeared, and pages go in order of that count's bit length. It costs a byte and 18 bits a page.

Measured with the copy as of commit a544e87, which has every rival behind a `TRY_*` variable, with `stillpoint lab run scenarios/NAME.toml --json` on a quiet 32-core AMD EPYC virtual machine (AVX2, no AVX-512) whose memory had been touched once. Each number is one run; where there are several, all are given.

| Scenario | Order | `ratio` | Wire, GB | Floor, GB |
| --- | --- | --- | --- | --- |
| `night` | Address | 1.056, 1.052 | 16.74, 16.75 | 16.47 |
| `night` | Cold first | 1.049, 1.052, 1.053 | 16.69 each | 16.47 |
| `hot` | Address | 1.222, 1.226 | 7.25, 7.24 | 6.01 |
| `hot` | Cold first | 1.098, 1.109 | 6.49, 6.52 | 6.01 |

## Choice

Cold pages first. On busy guests it cuts the bytes beyond the floor from 21% to 8%, and it is the difference between missing and meeting the target of 1.15.

I expected it to matter for `night` too, and it hardly does: 0.3% of the bytes, and nothing in the ratio. Those guests write by a Zipf law, so most pages that get dirty in a one-second copy are written once, and no history predicts them. The few that are really hot cost little either way.

The first reading of the log is thrown away. A log that had been on since the guest started would give the working set for free, but a real hypervisor turns logging on when the migration begins.
