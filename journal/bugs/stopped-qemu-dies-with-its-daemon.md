# A QEMU that was stopped by a signal died with its daemon

**Found by** the model that fixed [the claim of a dead QEMU](dead-qemu-is-given-the-guest.md), in a test for that.

**How it showed.** QEMU had got SIGSTOP, and its host's daemon was killed. The VM was lost.

**Cause.** The kernel sends SIGHUP to a process group that has a stopped member when it is orphaned. The supervisor ignores that, but QEMU installs a handler and quits.

**Fix.** QEMU starts with SIGHUP blocked.

**Test.** `cluster::vms::faults::a_qemu_that_is_stopped_outlives_its_daemon`.

**Cost.** None.
