# The audit's ambush made its destination hang, and then blamed the engine

**Found by** running CI's audit 56 times on a crowded machine. Three runs failed "P6 the last copy goes on, or is saved".

**How it showed.** The source was reimaged at the step `committed`, with no fault of the destination. The guest was saved, and the rule wanted it kept.

**Cause.** The test was wrong. The destination waits at that step until the faults have struck, which took 0.43 to 0.58 s in those runs.
It renounces 0.5 s after it has said ready, and from then on the source may have taken the guest back. A source with no trace cannot deny that, so saving is right.

**Fix.** An ambush records how long after the step `verified` it let go. Only past 0.4 s does the destination count as hung, which allows `saved`, and never `lost`.
A first version counted from the step `committed`, which leaves out however long go takes.

**Cost.** None in the product. An ambush that is held that long no longer shows that the guest goes on by itself.
