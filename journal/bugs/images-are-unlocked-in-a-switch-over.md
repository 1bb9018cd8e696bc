# Images are unlocked during a switch-over (open)

From the end of the source's stream until a QEMU runs the guest, `qemu-io` can write its shared images. No VM of Stillpoint's can take them. A program that
still has one open gives the VM a `disk_error` hold, but a write that is over by then goes unseen.

Both cures were tried by script, with QEMU 10.0.2 and a raw image.

| Option | Result |
| --- | --- |
| Hold one of QEMU's lock bytes beside it | Of bytes 100 to 103 and 200 to 203, only 200 and 201 keep `qemu-io` out, and each also makes QEMU's `cont` fail. A host that froze with it would keep the other from running the guest. |
| `locking=off`, and the supervisors hold the bytes throughout | `qemu-io` is kept out, but two QEMUs then both ran on the image. That lock is the last guard if an operator wrongly says that a host is off. |

A lock cannot pass between two machines without a gap or an overlap, and QEMU's cannot tell its own destination from a stranger. The second option could get a lock of
its own for the copy that runs. That would put the supervisor's calls to the storage into each final pause, with no NFS here to test it on, so it is not built.

A source that held those bytes would also make `cont` fail on a destination of an earlier release. Detecting the write by the image's time was weighed
too, and not built. It needs two calls to the storage in each final pause, and the lab gives its test guest orders by just such writes.

**Test.** `a_vms_image_is_locked_in_a_switch_over`, which is expected to fail.
