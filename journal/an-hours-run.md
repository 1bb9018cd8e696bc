# What an hour's load leaves in memory

After 45 minutes of load on 0.5.1, a controller's and etcd's memory and `notes.json` were still growing. The question was whether each has a ceiling.

**Method.** `testing/bench/long_run.py --keep-finished 10m`: six hosts, two controllers and three members of etcd 3.4, in a development build on a busy machine.
An hour has about 32,000 pauses, 6,700 ordered moves, 890 drains, and 5,100 guests that are created and deleted. The default retention of 12 h cannot level off in an hour, so it was shortened.
Each figure is the peak of five minutes, in MiB of anonymous memory, for the largest process of its kind.

| Minute | Controller | Host | `notes.json` | etcd, as in 0.5.1 | With a shorter log | And no leak |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 63.5 | 14.9 | 0.885 | 189 | 181 | 160 |
| 10 | 68.6 | 18.7 | 0.997 | 271 | 242 | 193 |
| 15 | 75.3 | 24.1 | 1.03 | 358 | 318 | 247 |
| 20 | 79.3 | 28.4 | 1.1 | 457 | 357 | 260 |
| 25 | 81.2 | 28.8 | 1.17 | 553 | 400 | 293 |
| 30 | 83.4 | 31.5 | 1.2 | 652 | 422 | 277 |
| 35 | 84.4 | 30.6 | 1.3 | | 474 | 292 |
| 40 | 84.5 | 31.1 | 1.26 | | 494 | |
| 45 | 87.1 | 32.5 | 1.31 | | 535 | |
| 50 | 89.4 | 33.4 | 1.32 | | 602 | |
| 55 | 90.1 | 33.5 | 1.33 | | 595 | |
| 60 | 90.9 | 35.4 | 1.63 | | 670 | |

The first three columns are of the run with the shorter log, on 6ad8be92. The other two runs were ended early. In the last, which had more idle cores, a controller stayed at 102 to 108 from minute 15, and a host at 40 to 43.

## etcd

**A wrong guess.** etcd 3.4 keeps 100,000 entries of its log in memory, and Go's heap may be five times what is live. That looked like the whole cause.
`--snapshot-count=10000` did halve the slope, and is kept. But the peak still rose by 9 MiB a minute, and only on the member that served the controllers.

**The cause.** That member's watches rose by 24 a minute, and its goroutines by 145. Each controller renews two watches every ten seconds.
A gRPC call ends only when both its halves are dropped, and the half that sends was a stream without end, which the connection's task owned. So no watch ever ended, in 0.5.1 either.

**Fix.** The requests now end when the replies are dropped. `a_watch_that_is_dropped_ends_in_etcd` failed before that. The member then had 6 watches after 35 minutes, where it had had 254 after eleven, and its peak stayed under 300 MiB.

## The rest

- **`notes.json`** is mostly the signed record: the latest deletions and orders, of which this cluster keeps 1,120 each. It had that many after 35 minutes. Up to 0.5 MiB is appended before the file begins anew.
- **A host** also keeps 1,024 tombstones, which this load fills in about 70 minutes.
- **A controller** and etcd hold the event log, which grows to 96 MiB whatever `keep_finished` says. An hour wrote a small part of that.

So each has a ceiling in the code, but **the hour does not show a controller or a host reaching it:** in the last 20 minutes they still gained 6 and 4 MiB. The shorter log was not timed at 40,000 hosts.
