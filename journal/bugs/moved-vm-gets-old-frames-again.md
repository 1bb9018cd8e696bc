# A moved VM got old frames again

**Symptom.** After a move a guest got about 990 broadcasts a second time, up to 16 s late. A stale ARP announcement sent it back to a server that had failed over.

**Cause.** The destination's tap is on its bridge for the whole copy, and queues what is flooded. So does the tap of a VM that is off.

**Options.** To empty the queue before the guest runs leaves the one frame that QEMU has already read. To keep the tap down needs `CAP_NET_ADMIN`, which a supervisor gives up, and restarts spanning tree in the blackout.

**Fix.** A tap has a receive filter that passes nothing, from before it joins its bridge until just before QEMU is told to run the guest. That needs only the descriptor.
A tap that a new QEMU takes over, as at a start, is muted and emptied first.

**Cost.** One ioctl for each card at a resume. Broadcasts in the blackout are lost, as unicast frames always were.

**Left.** A guest that is paused in place still gets the frames of its pause late, but once.

**Tests.** `a_moved_vm_gets_each_broadcast_once` counted 201 for 101 before the fix. `a_muted_tap_keeps_no_frames` shows the emptying.
