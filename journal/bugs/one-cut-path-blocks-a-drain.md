# One cut path blocked a drain, and a rollout never found the one good path

**Found by** the tester of the operator's tools, a model.

**How it showed.** A host with 15 guests could not reach one of four empty hosts. Each guest tried that one, and after ten the drain
was `blocked` with the others untried. A host with 4 guests that reached one of nine others moved none in a rollout.

**Cause.** A lost link blames neither host, so only the guest that had tried the destination shunned it. Ten such failures were taken
for a source that reaches nobody, which 0.3.0 did not do.

**Fix.** `drains/cut_paths.rs` keeps the destinations that each source has failed to reach, and all its guests shun them. The source
searches with one try at a time. It is a dead end only once it has had to try a cut path again, or has found ten.

**Tests.** In the simulator's `scripts::drains::cut_paths`: `one_cut_path_does_not_block_a_host_with_many_guests` and
`a_rollout_finds_the_one_host_of_nine_that_its_source_can_reach`.

**Cost.** After one lost link, that source passes over even a preferred destination for the rest of the drain, while others will do.
A new controller finds the cuts again. Past ten cut paths, a rollout's host still gets one try a turn.
