# A repeated `host fence` cut again after a lost ledger

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A fenced host came back and got a guest. The ledger was lost, and the old request cut the host once more.

**Cause.** Only the ledger had the request.

**Fix.** The request is [recorded and carried](../warrants.md) before it acts. The repeat gets `too_old`.

**Test.** `a_repeated_cut_spares_the_next_boot_after_a_lost_ledger`, in the simulator.

**Cost.** A fence by hand waits for another host's disk, and for a restarted ledger to hear its hosts. Not timed.
