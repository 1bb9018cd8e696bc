# Cards that a hook plugs in, and `activate`

A host with only Open vSwitch took no guests, and no hook ran at the switch-over, where a routed network must move its route. A model that tried 0.5.1 as a cloud's operator named that as its second gap.

## Who makes the call

| Option | Verdict |
| --- | --- |
| The daemon, after its order to run | A daemon that dies just then leaves a running VM without a network until it is back. |
| The keeper, which makes `prepare` and `cleanup` | It is one shell that does one thing at a time. A call that hangs would hold up the next start, and nothing could kill it at a seal without a round trip. |
| The runner, just before `cont` | A VM that arrives paused never gets there, and its route would stay on a host that has cleaned up. |
| A thread of the supervisor's, which follows the authority | Chosen. One rule covers creates, moves, starts, restarts and recoveries: each `prepare` is followed by `activate` once the copy has the right and is not stopped. |

The supervisor gives up `CAP_NET_ADMIN`, but only on its first thread. The hook's thread descends from the runner, and keeps it.

## Order

In the moves A to B to C, a slow call on B could end after C's, and point the route back. Making the next move wait for it would let a hung hook pin a VM, which is just when it must leave.
So a seal kills the call's process group, before the supervisor answers the seal. If the move aborts, the call is made again. A watchdog in that group kills it when the supervisor dies, and holds the keeper's lifeline, so the `cleanup` comes later.
A request that the hook has already sent cannot be recalled, so it gets the generation as a fencing token.

The source's `cleanup` has no order with the destination's `activate`: waiting would need a message between hosts, and a dead destination would then block it.
A source can also outlive its handoff by seconds, for the comparison of its memory. Its host's own route would draw its neighbours' traffic meanwhile. So the daemon takes those taps down at the mark `Left`.

QEMU announces a guest for 0.8 s after its load. A port that opens later has missed that, so each success announces again.

## Smaller decisions

- **A host lists its networks.** A hook that only maps volumes exits with 0 for any card, so having a hook proves nothing.
- **Taps have random names.** Open vSwitch keeps a port by name, even through a reboot, after which no `cleanup` comes. It would take the next `stillpoint0` into the last one's VLAN.
- **`hook_data` is a list of texts.** The first draft had a map. But the ledger's indexes scan a definition for keys such as `"disk_set":`, which a user's key could then have forged.
- **Labels are asked of a controller at each launch,** and renewed from the record that the host carries. A copy in the definition would go stale, since that changes only while the VM is stopped.
- **No vhost-net.** It writes the guest's memory from within the kernel, and no host's trial shows that the log of writes sees that. The kernel at hand lacks it, so code for it could not have been run once.
- **Forged addresses on the userspace datapath.** It reads a tap through a packet socket, which comes before `tc`. One OpenFlow rule for each wrong bit, 48 in all, drops them without knowing the bridge's other rules.

## What was checked

Two VMs drained twice on Open vSwitch 3.1's userspace datapath, each with one open connection. Their clients waited for at most 344 and 325 ms, in one run of a debug build on a busy machine, under emulation.

Four parts were taken out in turn, and a test failed for each: the kill at the seal, the second announcement, the OpenFlow rules, and attaching all queues before a QEMU starts.
Without the last, a VM that had used fewer queues than it has could not start again: QEMU aborts if it cannot detach a queue, and the tap had outlived the QEMU that did so.
