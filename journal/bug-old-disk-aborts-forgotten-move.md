# An old disk and two power cuts can turn a commit into an abort

Open. A model that reviewed the changed tests found it by reading.

A move commits, and its guest runs on the destination. The ledger then comes back on a disk from before the clearance, and both
hosts lose power, and with it the guest and their marks. The move closes as `lost`, which is true, and as `aborted`, which is not.

`Decision::close` takes a record without a clearance for one that was never cleared. That holds only in the incarnation that
recorded it, and `close` does not ask. It takes three faults, and the handoff's model is run with two at most.

The likely fix is to give such a move no outcome. It changes the handoff's rules, and was not tried.

The marked test is in `core/handoff/tests/outcomes.rs`. It shows the record's rule; nobody has staged this on real processes.
