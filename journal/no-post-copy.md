# No post-copy

## The problem

Pre-copy does not end by itself for a guest that dirties memory faster than the link carries it. `scenarios/hot.toml` has two such guests, at 1.7 and 2.6 times a 10 Gb/s link. Something has to give: the guest's speed, the blackout, or the rule that one host has all of its memory.

## Options

Post-copy was reasoned about, not built.

| Option | Ends? | What it costs |
| --- | --- | --- |
| Post-copy: switch at once, and fetch pages as the guest touches them | Always, and each page crosses once | From the switch until the last page, the newest memory is on two hosts. If either dies the guest is lost, and if the link fails it hangs. |
| Pre-copy, then post-copy for the hot pages | Always | The same, for a shorter time. For `rewriter` that is its 512 MiB working set: 0.43 s at 10 Gb/s. |
| A long final pause | Always | The same 0.43 s as a blackout, above the default limit of 300 ms. |
| Slow every vCPU, as QEMU's auto-converge does | Usually | It slows vCPUs that write nothing. |
| Limit how fast each vCPU turns clean pages dirty | Whenever the limit is below the link's rate | Writers are slowed for the last stretch. |

## Choice

The dirty limit, and an abort with a reason if even that cannot meet the blackout limit.

Post-copy cannot keep the promises. P2 says that an attempt ends by its deadline and that an abort leaves the guest on the source. After a post-copy switch there is nothing to go back to, and a cut link leaves the attempt neither finished nor abortable. P3 says that checksums are equal at commit, which post-copy cannot check until long after the guest has run. And the source is the machine that is about to be rebooted.

The window is short, but a night has many. If one in ten of 45,000 guests needed 0.43 s of post-copy, guests would spend half an hour a night depending on two hosts and a link instead of one host.

Post-copy does not spare the hot guest either. Until its working set has crossed, each first touch of a page stops a vCPU for a round trip, so it is slowed for the same 0.43 s, and readers are slowed along with writers.

What post-copy would really save is the pages that cross twice. [page-order.md](page-order.md) measures how few those are once hot pages go last.
