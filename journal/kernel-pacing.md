# Who keeps a slow link to its rate

[The governor](governor.md) has since replaced the pieces, the long batches and the leases below.

## The problem

`crowd.toml` drains 200 hosts at 100 Mb/s on one machine. It took 3.1 times the floor and broke P1, and the hosts' daemons were 59 of the 110 ms of CPU that a move cost. Encryption was 2% of that. The rest was flat: epoll, futexes, malloc, the clock.

A burst may be 16 KiB, so the daemon woke for every 8 KiB slice, some 400 times a move, and each slice woke the destination too. It also lost rate for good whenever it woke 0.65 ms late, which on a full machine is always.

## What was tried, in order

One run each, on a 32-core AMD EPYC virtual machine (AVX-512) that compilers were using at idle priority. Other changes to the controllers and guests landed in between, so the steps show direction.

| Step | `crowd`: ratio | Engine CPU, s | Page threads, ms a move |
| --- | --- | --- | --- |
| Each stream has its own thread and reactor, and the receiver wakes once a batch (84649e3) | 3.28, beside seven fuzzers | 262 | 30 |
| The kernel paces a whole batch | 2.06 | 231 | 25 |
| Batches of 40 ms for the first copy in line, and a build with LTO | 1.66 | 187 | |
| Later copies wait for the first | 1.60, 1.66 | 178, 182 | 20 |
| Short turns beside a final pause are paced too | 1.58 | 172 | 19 |
| Long batches for every copy, and one runtime worker for a small host | 1.52 to 1.68 | 137 to 142 | |

With 8 hosts, where nothing is saturated, pacing alone took the engine from 6.9 to 4.0 CPU seconds. The kernel's timers are not in those figures: a profile of the whole machine puts them at about 6 ms a move.

## The choice

Between 8 Mb/s and 1.68 Gb/s, where one stream can fill the link, the socket gets `SO_MAX_PACING_RATE` and the stream hands it up to 40 ms at a time. The link's schedule still decides whose turn it is. A stream may now wake 40 ms late and lose nothing.

Faster links keep their slices. Six sockets would each need a share of the rate, a stream that starved would waste its share, and `night` is within 3% of its floor without that. This was reasoned, not built.

Not built either: a tight thread that only sleeps and sends. It would halve the cost of a wake-up and still be late.

## What the kernel really does

Each of these showed in a packet capture, replayed through a token bucket.

- It paces whatever is in one socket buffer as a unit, up to 64 KiB. So each 9 KiB piece is its own `sendmsg` with `MSG_EOR`.
- It sends a late piece's successor up to half a piece early, which is why a piece is 9/16 of the burst.
- It does not pace a connection's first ten segments. A stream spends them on pings.
- My first version counted one header for each 64 KiB of loopback, not for each piece. The schedule then freed the link 0.6% early, two copies overlapped at every change of guest, and the rate was 100.2% with bursts of 120 KB.
- It can fall behind its pace, unseen by the schedule, and the next copy then starts too soon. With two copies taking turns, three of eight sources had a burst of 20 to 53 KB. The link now asks for the socket's unsent bytes before it changes hands.

The rate is now 99.5% of the limit, and the median burst 13.6 KB. Of twelve sources with 6,250 packets each, eleven never exceeded 16 KiB, and **one reached 18.6 KB**, which is two pieces back to back. Slices had kept all of four sources under the limit.

## Wrong guesses

- **That the wake-ups through the daemon's runtime were the cost.** Removing them changed nothing at first. The page threads' CPU time, divided by their switches, came to about 200 µs. That includes the bytes themselves, and I only infer from a flat profile that most of it is cold caches. Only having fewer wake-ups helped.
- **That BBR would sit below a capped pace**, so that the socket needed Reno. Both reached 99.6%, and the administrator's choice is left alone.
- **That every batch could simply be longer.** A fault test showed that a cut link then wastes more than it allows. Only paced streams have long batches, and a cut there wastes up to 80 ms of the link.
- **That the destination's memory of other senders could stay at 20 bursts.** It now hears each sender once a batch, took two for one, and let them exceed its limit by a third. A test on real processes caught it.
- **That a later copy should take whatever the first leaves.** When processors are short, the first leaves a lot, and the others only add threads. A paced copy now insists on being alone, unless its destination says that it has to take turns there.

## What it costs

Paced bytes cannot be overtaken. A copy that suddenly becomes urgent waits up to 80 ms for the link, with its guest running. Beside a final pause the turns are one slice at first, and grow to 5 ms only if that copy has been slow for 40 ms.

The page stream's format had to change, since a receiver can sleep through a batch only if it knows how many bytes will come.
