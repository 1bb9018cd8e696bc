# The shape of the copy

## The problem

A drain should keep each source's link full from the first page to the last, with several attempts recorded at once, streams that break, and guests that write while they are read. Three things had to be decided before any tuning: how versions of a page stay in order, who gets the link, and how a limit with bursts of 1 ms can be kept at 10 Gb/s. The options below were reasoned about; only the chosen ones were built.

## Keeping versions in order

A page can be in flight on one stream, be written, and be read again for another. If the newer bytes land first, the guest is corrupt until the checksum says so.

| Option | Cost |
| --- | --- |
| Tie each page to one stream | Streams finish unevenly, and a hot region sits on one of them. |
| A version on each page | Four bytes a page on the destination, and a comparison in every write. It also needs a lock for each page there. |
| **A round ends only when all of it is confirmed** | The copy is idle for one round trip in each round. |

The barrier won because another copy fills the idle time anyway, and because it pays for other things too. A round's duration is an honest sample of what a final pause of that size would take. The last confirmation is the proof that the destination has just answered. And the saved state needs no ordering against pages, since none are in flight.

The barrier does not cover a stream that the source has given up on, whose frames may still be in the network or in a write to the guest. So all streams are replaced together under a generation number, and the destination changes generation under a lock that every write holds until the guest has answered. Retrying streams one by one would have needed that fence for each.

## Who gets the link

The plan was a turn: one attempt holds the link, and hands it on when it nears its end. Each special case then needs a rule and a threshold. How near is near, when the rest may be all zeros? How long may a holder stall? What about one that waits for the ledger, or whose host cannot fill the link alone?

Instead every attempt may send at any time, and each slice of at most 256 KiB competes by urgency and then by deadline. The leader takes all that it can use, and the next takes the rest within one slice's time. None of those questions comes up.

The price is that followers trickle whenever the leader is late, so `peak_in_flight` is higher than the number of copies that are really moving, and a follower's first pages have longer to get dirty. [sharing-the-link.md](sharing-the-link.md) measures it against copying all at once.

## Keeping to the limit

Tokio's timer ticks once a millisecond, which is the whole burst. A sender that sleeps on it loses whatever it oversleeps. The pacer uses one timerfd for each direction instead, and has no task: whoever touches the queue sets the timer for the best claim.

Headers are 4.9% of the bytes at an MTU of 1,500 and about 0.3% on loopback. Charging the worst case everywhere would have spent the whole 5% that the target allows, and charging the best would break the limit on Ethernet. So the source asks the kernel for the path's MTU.

Pacing the destination's reads as strictly as the source's writes looked right, and is not. Two buckets of the same rate in a row multiply their losses: each moment in which the destination is late to read is rate that it can never make up, although a real link would have delivered those bytes into the socket. So the destination paces only when a second host is sending, or the sender's link is faster than its own.

## What went wrong

- The destination first answered only between frames. With no limit set and a network of 1 Mb/s, one slice takes longer than the second after which the source calls a stream dead, so a healthy copy would have retried until its deadline. It now answers within a slice, and a test trickles a whole copy at 100 kB/s.
- The dirty limit was first fixed at a share of the rate measured when it began. One slow moment on the host would have set it far too low for good. It now follows the best rate seen since.
- Streams first ran on the daemon's six workers. See [cost-of-a-byte.md](cost-of-a-byte.md).
