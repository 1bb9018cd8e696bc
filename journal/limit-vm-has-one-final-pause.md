# Limit: a resume can abort a VM's move, and a VM has one stream

This is how a VM of 0.5.1 moves. Later ones have [one data path](one-data-path.md).

Stock QEMU ends a stream for a stopped guest as soon as nothing is left to send, whatever stopped it. From there it refuses `cont` until the stream has ended or is given up, and a stream that was given up cannot go on.
Not reading the stream would put that off, but then a paused VM could never move.

So a resume that meets a drained stream has two outcomes. It waits for the final pause, which it does for up to `max_blackout`. Or the attempt aborts, and the VM runs on where it was. Waiting longer would break the limit on the blackout,
and running is not possible. A final pause that fails once the stream is drained ends the stream for the same reason. Only [one that is lifted before](slicing-a-vm.md#more-than-one-final-pause) can be tried again. A drain tries again by itself.

| Also | Why |
| --- | --- |
| No snapshot during a move | QEMU writes one stream at a time. |
| No snapshot with a writable disk, and a saved copy boots afresh | Memory goes with the disk as it was, and Stillpoint has no copy of that. |
| A `disk_error` hold if another process has the disk's lock for 2 s | To run would be to share the disk with another writer. |

None of these loses a write or a command. [Keeping QEMU from running a guest by itself](qemu-run-control.md) has the options that were weighed.
