# The plain stream, to and from libvirt

[The handoff](takeover.md) says when each step is taken. This page says how our copy does its steps, in `machines/qemu/src/takeover`.

## The problem

libvirt's QEMU knows only QEMU's own stream. Its log can miss a write under emulation. A client may wait 500 ms, and TCP sends a lost
segment again after about 200 ms and 600 ms. So a pause of 210 ms can cost 600.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who writes an export's stream? | The supervisor, from the pages that a move's tracker reads. The log, the throttle and the final pause are a move's. | QEMU's `migrate`. We could not say what it had sent, and it sends the devices before we could seal. |
| How does an import's stream reach our QEMU? | Through a relay, which holds back the devices until their QEMU closes its end. | Directly. Our QEMU would close before theirs had written its description, which fails their stream. |
| The battery clock | Five readings in its saved state are shifted, in both directions. | Setting it through its ports. That overwrites the address port, which a running guest may just have set. An export also has no moment for it. |
| What does the mend compare? | Every page that is not empty in both processes, on up to eight threads. | Only what was written since the stream began. The kernel's soft-dirty bits would say, but our test kernel has none. Their process has no log of ours. |
| What does an export compare? | All touched memory with what was sent, in the pause. | A move's audit afterwards. By then we could not hold the guest. |
| Where does an export's XML come from? | The VM's definition. | The original, kept in the ledger. It goes stale with the first `guest set`. So a title, a description and metadata do not come back. |
| Files that libvirt owns | An ACL, which outlasts its `chown` both ways. | Changing their owner. libvirt changes it back when its domain ends, and could then not resume after an undo. |

Our tap announces only once as the stream loads, since their copy may yet run on. With no round at all, QEMU 10.0 crashed in `timer_del` at the guest's first reboot, which no test of ours had tried. It opens at the mend, so a segment that is sent again waits in it.

## Figures

From `testing/bench/takeover.py`, with a development build on four cores of a machine whose load was about 100. Each is of one run. Guests were half full.

| Domain | Wait on the way in | Of that, the mend | Wait on the way back | Waits in its two moves |
| --- | --- | --- | --- | --- |
| q35, 256 MiB | 320 ms | 28 ms | 273 ms | 272 and 241 ms |
| Nova's | 223 ms | 24 ms | 223 ms | 57 and 225 ms |
| virtio-scsi | 348 ms | 21 ms | 227 ms | 256 and 224 ms |
| UEFI | 299 ms | 31 ms | 284 ms | 232 and 398 ms |
| Nova's, 4 GiB | 377 ms | 253 ms | 448 ms | 234 and 258 ms |

The mend took about 120 ms for each GiB that the guest had touched. So on four cores a guest with more than about 3 GiB in use waits over 500 ms.

**Not waiting for their exit.** `KillTheirs` took 229 ms of a wait of 498 ms, in the one run that we broke down. We had expected the mend to be the largest part.
The process was frozen and its disks idle, so the step now ends once each of its threads is exiting in the kernel. It takes 1 to 5 ms.

## What the benchmark found

- libvirt lists the flag `ht` for a running domain with several cores, and no host offers that, so the domain was refused. QEMU derives it.
  We took `cmp_legacy` for its twin and dropped that too. A `host-model` then lost it at its next boot.
- A daemon that is not root needs `CAP_DAC_READ_SEARCH` besides `CAP_SYS_PTRACE`, for the modes of the files in `/proc`.
- Each `virsh define` took 11 s. libvirt tried its QEMUs again at every call, since its user could not open the `/dev/kvm` that its trial had found.

## Not done

- Nothing has run under KVM. `host-passthrough` is refused, since we could not show that another model gives the guest the same CPU.
- The XML for a card on Open vSwitch, on a VLAN or with a MAC filter has not been given to a real libvirt.
- `migrate --in-place` is not built. It must carry the guest's holds and receipts, which this stream does not.
- A guest that has ejected a device still cannot move. QEMU can bar that only by changing what the guest sees of its slots.
  The destination would have to start without that device, or eject it too before it loads.
