# A dry run counted on the room of a cordoned host

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** The only empty host of a rollout had somebody's cordon. The dry run passed, and the rollout was blocked after
that host.

**Cause.** A rehearsal opened every host when it returned.

**Fix.** A host that takes no guests at the start takes none after its turn.

**Test.** `a_dry_run_does_not_count_on_a_host_that_somebody_has_cordoned`, on real processes, which compares its blockers with the
rollout's.

**Cost.** None.
