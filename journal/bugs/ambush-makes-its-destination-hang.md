# The audit's ambush made its destination hang, and then blamed the engine

**Found by** running CI's audit 48 times on a crowded machine. One run failed "P6 the last copy goes on, or is saved".

**How it showed.** The source was reimaged at the step `committed`, with no fault of the destination. The guest was saved, and the rule wanted it kept.

**Cause.** The test was wrong. The destination waits at that step until the faults have struck, which took 0.58 s here.
After 0.5 s it renounces, and from then on the source may have taken the guest back. A source with no trace cannot deny that, so saving is right.

**Fix.** An ambush records how long it held its host. Only past 0.4 s does the destination count as hung, which allows `saved`, and never `lost`.

**Cost.** None in the product. An ambush that is held that long no longer shows that the guest goes on by itself.
