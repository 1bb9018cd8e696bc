# The deterministic simulator

## The problem

The models cover the rules. Most of the code is what surrounds them: tasks, timeouts, cancelled
futures, caches and retries. Real processes reach a rare order of those once in hours, and cannot
repeat it. We wanted the real controller, host and page streams in a world that a seed replays.

## Options

| Option | Why not |
| --- | --- |
| Write the daemons as state machines without I/O, and simulate those | The async shell would stay untested, and every bug below is in that shell. Reasoned only. |
| turmoil | It replaces sockets, and has no frozen process, no guest and no disk that rolls back. Our daemons already reach the world through traits. Reasoned only. |
| One paused tokio runtime, in tokio's own order | 6 of 1,200 seeds gave two different traces. 25 ms a seed. |
| **The same, with a seeded scheduler above tokio's** | Chosen. 0 of 1,200 differ. 35 ms a seed. |

Times are CPU time on a saturated machine. The third row is `Scheduler::poll_turn` returning `Ready`
at once.

tokio's `watch` puts each waiter on one of eight lists, drawn from a generator that only an unstable
API can seed. So every task here first asks `wire::Scope` for its turn. Woken tasks gather in a set,
and when tokio's queue is empty the set is shuffled by the seed and a random part of it goes on. The
order in which tokio woke them no longer matters. Each seed also gets its own interleavings, in
which a task can fall several steps behind.

## What makes seeds cheap and sharp

- A page is one word, spelt out to 4 KiB only on its way through a lane.
- A guest has no task. Whoever looks at it first makes up for the time that has passed.
- Each seed turns on only some kinds of fault and of client, so that those strike often.
- Faults strike at the steps of a handoff, and again just after a fault has ended, while the cluster
  recovers. Their lengths are spread evenly over the orders of magnitude from 1 ms to 16 s.
- A checksum mismatch is a failure. The engine would abort and retry, and so hide a lost page.

## What it found

| Bug | How often |
| --- | --- |
| A capture's guard spawned its own release when dropped. If that task was cancelled, it did so again, for ever. | 5 of 3,000 seeds |
| A daemon stopped withdrawing a pause on `not_found`. The ledger had come back empty, and the guest's frozen host then thawed and granted the pause for good. | 2 of 3,000 |
| A guest took a snapshot's hold and froze before answering. Nobody knew the epoch, so the guest stayed stopped and could never move. | 2 of 17,000 |
| A repeated `create` that came after the guest's death started it again from step 0. | 3 of 22,000 |
| A creation was acknowledged before it was recorded, so after a power loss the guest was unknown instead of lost. | 2 of 10,000 |
| A controller panicked when the ledger forgot a drain between two of its transactions. | 1 of 10,000 |
| A destination's daemon died between shutting its copy out and writing that down, and the ledger restarted. The guest was lost, though no machine had died. | 1 of 100,000 |
| After the ledger came back empty, a controller to which no host had reported took it for a new cluster. It called a living guest lost, and acknowledged its deletion. | 1 of 100,000 |
| A repeated `prepare` came just after a committed copy had died, and made a second one. Shutting that out turned the commit into an abort, and the source ran its older copy. | 3 of 30,000 |
| A late `send` started a second copy of one guest, and each took pages from the other's dirty log. Only the checksum stopped the commit. | 1 of 30,000 |
| Reading the ledger again after a compaction reset each attempt's age, so a deadline was missed by seconds. | 1 of 30,000 |
| A call to a restarted host outlasted a short deadline. | 1 of 30,000 |
| A drain counted a move whose write had failed on a full disk. With one controller the ledger then stood still, so the count never expired and the drain never started. | 1 of 100,000 |
| One lost message held up a repeated snapshot request for ten minutes. | 1 of 8,000 |

Reading the host's code in order to drive it found a worse one, before the first seed ran: a late
`send` for a guest that had left and come back made the daemon discard the running guest.

A seed stops reaching its bug as soon as the code changes, so `simulator/scripts` keeps these as orders
of events, under the same judges. Thirteen of the fifteen have one, and eleven of those were seen to fail
with the bug put back; the cancelled release and the drain's count were not tried. The panic and the
controller that took an empty ledger for a new cluster have none.

It also decided against [the rival handoff](rival-handoff.md), which broke P2 in it.

## Wrong guesses

- *A guest acts and answers in one instant.* For the first 25,000 seeds it did, and the stuck hold
  could not happen. It appeared within 17,000 seeds of letting a process freeze between the two. The
  bugs that remain are most likely behind such a simplification of mine.
- *More kinds of fault at once find more.* They also excuse more. The guest that was wrongly called
  lost took 100,000 mixed seeds. With a forgetful ledger as the only fault, and a judge that then
  excuses nothing, it took 15 of 2,000. Three seeds in ten now have only one or two kinds.
- *A failure is the engine's.* Many early failures were the judges' own: a host
  that was written off but alive, a guest that died between acting and answering, a drain whose
  answer was lost and that moved a guest during the last look.
- *Ending in five minutes is progress.* A planted scan that never finishes passed, because the
  deadline aborted the attempt and a fault excused the abort. A copy must now end within 15 s of the
  last fault.
- *The guest's stress tests would catch a page that is marked before it is written.* The window is a
  few instructions, and none did. A test now copies the page from inside the write.

## A seed that failed for the judge's impatience

Seed 34302 repeated a create 0.8 s after its host had thawed, on a ledger that had forgotten the deletion. The replay shows the controller listing that host as `silent` 34 ms before, and the guarantees allow the repeat to act for a silent host. The ending had never asked that living hosts come back. It now does, and repeats creates only after that, with the same demand of them.
