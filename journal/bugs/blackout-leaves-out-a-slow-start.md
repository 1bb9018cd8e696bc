# A blackout left out a slow start

**Found by** the tester of VMs, a model. With storage that was slow to grant locks, a VM ran on neither host for 875 ms, and its move reported 118 ms and no overrun.

**Cause.** The destination's mark says that it ran before QEMU's `cont` has returned, and a source that heard the mark ended the blackout there. The order to
run was also answered after 250 ms, whether or not QEMU ran.

**Fix.** The destination notes the time, and tells the page stream, only when the supervisor says that QEMU runs. Until then its statement says that it has run
for no time. A source takes that as a message that was lost, which the handoff always allows, and asks again. It gives that up 3 s after the limit: the figure
then stays null, and `overran` is true. The marks and the rules are unchanged.

**Test.** `a_blackout_lasts_until_the_destinations_qemu_runs`.

**Cost.** Two more calls to the supervisor before a VM's figure ends. The source keeps its stopped copy until the VM runs. Both hosts need the fix.
