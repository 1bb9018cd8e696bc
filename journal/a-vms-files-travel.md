# A VM's kernel and initrd travel in its stream

## The problem

A VM should keep the files that it started with. Its sealed copies lived only on one host, so after a move, a restore or a recovery it
rebooted from whatever had taken their names. It must also move to and from hosts of 0.3.0.

## Options

| Option | |
| --- | --- |
| Refuse a host that has other bytes | Tried. It [pinned VMs](bugs/kernel-update-pins-a-vm-to-its-host.md) and [spoiled snapshots](bugs/snapshot-after-a-kernel-update-never-restores.md). |
| Refuse only for 10 s after a reset | Tried. A VM that had booted moved onto another kernel, and hung at its next reboot if that was bad. |
| Carry them with the saved state | That comes in the final pause, and QEMU reads the files only when it starts. A snapshot's header has at most 64 MiB. |
| New calls and cargo | Both daemons and both supervisors would have to agree, and snapshots would need a second way. |
| **A preface in the stream** | The daemons do not change. The stream's digest, its retries and the snapshot file cover it. |

## The design

The source's supervisor writes QEMU's header itself, then the files, and only then lets QEMU begin. The destination's takes them out again. If they
differ from its own, it ends its QEMU, which has loaded nothing, and starts another with the same taps and disks.

The files are wrapped in QEMU's command for a packaged stream, behind an end mark. A supervisor of 0.3.0 passes that on, and its QEMU skips it. So nothing is
negotiated. Moves in both directions and restores of each other's snapshots were run against the released program.

The preface also names the editions of the read-only disks, so a replaced one is refused before memory is sent.

## Cost

Every move and snapshot carries both files, also when the destination has them: 16 MiB for the test guest, 65 MiB in place of 50. The blackout does not include
that. Sending them only on demand would need an answer from the destination, which a stream does not have. A new kernel now takes a new VM.
