# The judge counts a move that both hosts have finished (open)

**Found by** the simulator, with `replay 18 --rollout` on a build between 0.5.1 and 0.6.0: "a drain has 2 in flight, not 1". Later builds miss the moment with that seed. The judge was wrong.

**Cause.** The guest had died in its final pause, and both hosts had finished their parts, so the drain got its seat back and began the next move. The ledger closed the first a few
milliseconds later. The judge means to leave out an attempt for which neither host has an outcome to give, but learns that only from the phase, which read `switching_over` until then.

**Likely cure.** Have the judge ask the hosts themselves, and pin the moment in a script.
