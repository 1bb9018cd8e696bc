# Files through a controller

## The problem

A snapshot that is fetched through a controller crosses its link in and out, in the queues in which handoffs wait. With a
lone controller on 55 Mb/s, two fetches a second kept a drain from ever ending ([overload.md](overload.md)). The pauses
that shared the link were refused as designed, and the files took what that freed.

## Designs that I did not build

- **Send the caller to the host.** It avoids the link, but breaks callers that follow no redirect or cannot reach hosts,
  and their files would still have to be relayed.
- **A fixed rate.** A controller does not know its link, and no one number suits both 55 Mb/s and 10 Gb/s.
- **Few files at a time.** One slow reader of a large file would keep its place for hours.
- **Ranges under one budget.** Exact, but older hosts serve none, and a deletion would break a fetch that survives it today.

What I built asks the file's host a small question every 20 ms, and slows all files when the answer is late. The answer
crosses both queues, and also waits for a controller that is short of CPU.

## The transport

Reading slowly helps only if the sender then sends slowly, so the window from host to controller mattered as much as the
pacing. Commit 086e598 has each on a switch.

The night is `testing/bench/survivor.py --mbit 55`, two runs each. The other columns are single runs of 6 s on a four-host lab, in
which `curl` fetched files of 256 MiB without a break while one guest was paused 20 times a second.

| | Night: `ratio` | Stall p99 | Files that arrived | Pause p90, 32 fetches on 100 Mb/s | One fetch on loopback |
| --- | --- | --- | --- | --- | --- |
| Not paced, HTTP/2 with its 2 MiB window | Did not end | | | 128 ms | 4.7 Gb/s |
| Not paced, HTTP/1.1 | | | | 161 ms | |
| Paced, 2 MiB | 1.65, 1.78 | 542, 627 ms | 31, 44 | 16 ms | |
| Paced, HTTP/1.1 | 2.17, 2.25 | 2,789, 2,108 ms | 74, 39 | 64 ms | 5.5 Gb/s |
| Paced, 256 KiB | | | | 15 ms | 3.2 Gb/s |
| **Paced, hyper's adaptive window** | 1.64, 1.84 | 530, 541 ms | 74, 69 | 35 ms | 3.8 Gb/s |

About 75 files are asked for in such a night. A smaller night, of 360 hosts on 40 Mb/s, had not ended after 90 s with 2 MiB,
and gave 1.50 with the adaptive window and 1.63 with 256 KiB. That last would cap a host 10 ms away at 200 Mb/s.

[earlier-fleets.md](earlier-fleets.md#an-overloaded-controller) has the final figures. Without pacing, none of six nights had ended 120 s after
the kill. The cost is a tenth to three tenths of an idle slow link, and on loopback 4.5 to 4.8 Gb/s for one fetch against 5.5.

## Wrong guesses

- **That HTTP/1.1 would win,** because the kernel fits its window to the reader. It was the worst of the paced ones. I infer
  that the kernel's window grows to megabytes before the first cut, and is then refilled in lumps.
- **That every client should have the adaptive window.** It is also the connection's window, so one file that a program
  has opened and not read would hold up its others. A relay has a connection for each file.
- **That each late answer should cut the limit.** Eight probes are under way to a host 150 ms off, and together they halved
  its throughput in a model. Counting one cut for each round trip was too weak: the limit grew back nearly as fast, and
  the queue stood at 44 ms. Each now cuts the rate that files had when it left, so they do not compound.
- **That a late answer means a full link.** An outside check stopped one host for 60 ms in every 80, and a healthy host's
  file got 8 MiB in 15 s, where 256 take 0.45 s. The controller's own link delays every host, so a cut now needs the
  latest other host to have been late too. A rate for each file would need 64 times the probes.
- **That each host can be judged by its own best.** A host that is first asked behind a queue seems prompt, and excused the
  others (374b837). The night's `ratio` rose to between 1.89 and 2.87 in five runs, all on busy machines, from between 1.47
  and 2.19 in four. The other host must now beat the late one's limit. Alternating with no excuse at all, that gave 1.50 to
  1.81 against 1.63 to 1.82.
