# A drain's dry run was blocked where the drain was not

**Found by.** The comparison of dry runs with real runs on random fleets, in the simulator.
The tester of patch nights found it too, as `dry-run-says-no-room-for-a-drain-that-works`.

**How it showed.** With `--max-hosts-at-once 1`, the real drain made room by moving a guest a second time.

**Cause.** The dry run planned once, and a guest that one plan has placed cannot be moved aside by another. The real
drain plans again when the first has ended.

**Fix.** The dry run tries the hosts without a plan again after the others, up to four rounds.

**Test.** `simulator::scripts::dry_runs::a_drain_ends_as_its_dry_run_said`, seed 1654.

**Cost.** A blocked dry run takes up to four times as long.
