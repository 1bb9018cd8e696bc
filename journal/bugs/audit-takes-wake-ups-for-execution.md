# The audit took wake-ups for execution

**Found by** the audit itself, once, on a loaded machine.

**How it showed.** "One copy executes" failed, though steps and checksums were continuous.

**Cause.** The rule summed the CPU time of a process's vCPU threads. A paced vCPU sleeps outside the gate until its next write is due,
then wakes, finds the gate closed and stays there. So a sealed source whose daemon is slow to end it uses a little CPU in
one sample after another, each time in another thread.

**Fix.** A process runs only if one and the same thread gets CPU in four samples in a row. That alone would miss a slow guest, so a new
rule holds the vCPUs' own records of all copies against each other. It sees overlaps of any length, where `/proc` needed 0.3 s.

**Test.** The drill "a guest goes on beside its sealed source" freezes the source's daemon at the commit of a guest with 64 slow vCPUs. On
its record the old rule fails in 16 samples, while the source's last step lies 52 ms before the destination's first. Each rule has a forgery.
