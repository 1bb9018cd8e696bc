# A restored VM ran on behind its panic

**Found by** the tester of VM operations, a model. The snapshot of a VM that a panic had stopped restored as `running`, and the dead kernel went on.
One that had powered off booted.

**Cause.** A restored guest has a new authority, without the `panic` hold. The runner reset a VM only if QEMU refused `cont`, and QEMU accepts that
after a panic.

**Fix.** After any load the runner asks for QEMU's status. A VM that has panicked is reset before it first runs, so it boots as one that had powered off.
One that is restored paused keeps its memory until then, also over a move.

**Test.** `the_snapshot_of_a_vm_that_has_panicked_boots_when_it_is_restored`.

**Cost.** One more call to the monitor in each move's blackout.
