# What a restart still gets wrong

Testers of earlier releases found most of these, and the first two are what is left of bugs that have been fixed. All were models. Each has a test in
`testing/sim/src/simulator/scripts/stops/open.rs` that is expected to fail.

| What happens | Why it is open |
| --- | --- |
| A repeat without `seen_epoch` acts after a restart, if 32 commands of its kind have followed it. | Each copy goes whole, so its digests must be few. |
| A power cut within 1.5 s of a pause with a ttl loses that hold. | Otherwise each short pause would wait for two other hosts. |
| A stop that said `durable: false` is undone with its host. | Nobody else has heard of it. Refusing it would leave no way to stop a guest on a lone or cut-off host. |
| A durable stop is undone if all its keepers' disks go back in time. | Nothing is then left that differs from a run without the stop. |
| A guest that nobody had stopped comes back held, if too few keepers answer. | Those that answer look the same as in a run with a stop. |
| The repeat of a durable stop says `durable: false`, at a new daemon that reaches no neighbour. | What was vouched for is only in memory. No fix was tried. |
| A retired host that is cut off takes a pause. | It cannot know, and pauses must work without a controller. |
| A failed pause leaves its hold, if its withdrawal is stored nowhere and its daemon dies. | [No design avoids it](../withdrawals.md#why-a-window-remains). |
| A deleted guest is `lost` again, if only the ledger and its host knew, and both lose their disks. | A deletion that the ledger has does not wait for silent carriers. No fix was tried. |
| A repeat by name acts on a later guest of that name. | Receipts end with their guest. No fix was tried. |
