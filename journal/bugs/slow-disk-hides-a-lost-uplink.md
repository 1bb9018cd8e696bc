# A slow disk at a daemon's start hides a lost uplink

**Found by** the tester of the operator's tools, a model.

**How it shows.** Run a host whose bridge has an uplink. Stop its daemon, and take the uplink off the bridge. Start the daemon while each `stat` of the files in its data
folder's `uplinks/` takes 1.5 s, or fails with `EIO`, as `strace -e inject` can arrange. The host shows no problem, even once the disk is sound. A drain moves a VM there
and exits with 0, and the VM is unreachable. With a sound disk, the VM goes to another host.

**Cause.** `Uplinked::read` in `cli/stillpoint/src/daemon/bridges.rs` reads those notes once. It takes an error, or no answer within 1 s, to mean that the bridge never
had an uplink.

**Fix.** Until the notes have been read, every bridge may have had an uplink. The read goes on, and is tried again after an
error.

**Test.** `notes_that_cannot_be_read_may_have_any_uplink` in `cli/stillpoint/src/daemon/bridges.rs`.

**Cost.** Until those notes are read, a bridge that never had an uplink can count as having lost one.
