# A VM whose tap was deleted could not be paused or moved

**Who found it.** `a_tap_is_put_back_on_a_new_bridge_and_one_that_cannot_be_is_listed`, once stops had to [prove the disks dry](../making-a-vm-still.md). No release had the bug.

**How it showed.** The move, which is the remedy for a deleted tap, aborted because the guest did not stop.

**Cause.** The proof waits for QEMU's main loop to sleep. A deleted tap is always ready and fails each read, so that loop spins.

**Fix.** After 20 ms, 4,096 failed reads of the main loop stand for its sleep, if the pool has slept throughout. That is a bound and no proof: a command that
needs no other thread, and has more steps than that, could outlast it. Removing the tap with `netdev_del` was not tried, since it takes the guest's link down, which a move carries along.

**Test.** That one, unchanged.
