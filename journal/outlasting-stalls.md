# Moves that outlast a stall

**Problem.** [The full night](where-the-night-goes.md) had 1,805 aborts on machines that were short of CPU, and each threw its copy away. A final pause had four tries, with no rest between them.
One slow round trip ruled a path out, three slow rounds blamed the guest's writes, and a link stood idle whenever its daemon did.

## What was built

| Change | Rule | Test |
| --- | --- | --- |
| Tries go on | Until the deadline. The guest rests between them, and they stop it for at most 1 s in any 10, counting the whole limit for the next. | `a_move_outlasts_fourteen_stalls_and_stops_its_guest_for_a_tenth_of_any_ten_seconds` |
| A misfit is still refused soon | The fourth try is the last if the source's own share was steady and over half the limit, or four times the limit. The twelfth is, unless the best steps of the last eight add up to half the limit. | `pauses.rs` |
| A careful seal | The first three tries seal only if the destination may be three times as late again. Distance gets no margin. | `distance_needs_no_margin_and_a_stall_does` |
| Distance is probed | With the pages held back. Four like answers over 1 s prove it, and answers that vary get 10 s. | `round_trips_that_are_slow_at_first_rule_nothing_out` |
| Slow rounds are no evidence | While the rest fits half the limit at the best rate of the last seconds, the guest is neither slowed nor refused. | `stalls_neither_slow_nor_refuse_a_guest_whose_rest_the_path_has_lately_carried_with_ease` |
| Long turns | A host that has stalled hands the kernel up to 250 ms of pages at once. The kernel paces them, so the link's limit holds. | `a_move_meets_its_deadline_on_a_host_that_is_short_of_cpu`, which was expected to fail |
| A wide window | Up to 1 s of pages, once the destination has stalled | `a_copy_sends_on_through_its_destinations_stalls_and_names_that_end` |

Credit for lost time, to be spent above the rate, was not built: it would break what `link` promises.
Which end lags is sampled every 100 ms. A late tick blames the source, and only one that is on time can blame the destination.

## Figures

A fifth of `starved.toml`'s hosts, with six guests on each source: 36 moves, and a floor of 9.06 s. Development builds on four cores of a machine with a load of 60 to 80, so **single runs differ by as much as the builds do**.
The builds ran in turn, with one figure for each seed. No promise broke. The changes were not timed apart, but each case reaches mostly one.

| Sick hosts | Mostly shows | `ratio` before | After | Aborts before | After |
| --- | --- | --- | --- | --- | --- |
| Two sources, frozen for 100 ms and awake for 130 | Long turns | 1.94, 2.27, 2.79 | 1.46, 1.75, 1.56 | 0, 0, 0 | 0, 1, 0 |
| All destinations, the same | Nothing | 1.27 | 1.39 | 0 | 1 |
| All destinations, frozen for 300 ms and awake for 600 | The window | 2.62, 1.49 | 1.94, 1.39 | 2, 0 | 1, 0 |
| A source on a core with 32 busy threads, and three destinations on another | Tries | 2.91, 2.77, 2.93, 1.91 | 1.94, 2.89, 1.90, 1.67 | 3, 1, 2, 3 | 1, 1, 1, 1 |
| The same, with [priorities](priorities.md) | | | 1.13, 1.12, 1.16, 1.14 | | 0, 0, 0, 0 |

In the first case the worst source took 1.06, 1.03 and 1.10 times its awake floor, against 1.05, 1.07 and 1.30. The frozen ones now beat that floor, since their kernels send on.
`starved.toml` itself was not run.

## Aborts after the seal

**They are what is left, and they matter.** A harsher run had 48 busy threads on a machine with a load of 170. It lifted 48 final pauses and committed 78 moves, 14 of them after a retry.
Of its 19 aborts, 14 came after the seal, which is 15% of the seals. The other five were of the one starved source, which was late for 70% of the time.
In the table's runs, six of the seven aborts name the destination's check.

More caution before the seal cannot remove them, since the destination's next delay is a new draw. Priorities remove them where the contest is among the host's own threads, but not where a hypervisor takes the cores away.

A retry after the seal [was built later](late-seals.md).

## Wrong guesses

- That overdue confirmations alone should widen the window. A path that is always slow then got a longer queue, and its measured rate was 27% too high. A stall now counts only against the measured rate.
- That the limit of a guest whose pause lapses could begin at the lapse. A script showed it running late, which is needless, since the time is known.
- That a stream which may take no pages would wait. It spun, since its wait was for another copy's lease of zero length.

## At full size

A release build, alone on 32 cores, with seed 21:

| Scenario | Result |
| --- | --- |
| `starved.toml`, with raised priorities | A `ratio` of 1.27, with no abort. One run. |
| `starved.toml`, without | **No report.** Two runs were ended after 110 and 220 s, set-up included. Before these changes one run had a `ratio` of 4.2. [The drain itself took that time](starved-daemons.md). |
| `uneven.toml` | 1.16, in one run |
| `night.toml`, seeds 21 to 26, in turn with 0.5.1 | 1.21, 1.26, 1.08, 1.08, 1.05, 1.12, against 1.03, 1.07, 1.14, 1.11, 1.27, 1.11 |
