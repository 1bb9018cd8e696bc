# Keeping a VM's network

A tap was attached once, and never looked at again. Model testers who gave each host a network of its own found three results. On a bridge
with spanning tree, a move that reported a blackout of 21 ms cut its VM off for 43 s. A drain moved a VM onto a bridge that was down, and
exited with 0. And a bridge that was deleted and made again left its VMs `running` and unreachable.

## Who looks

| Option | Verdict |
| --- | --- |
| Each VM's supervisor | It gives up `CAP_NET_ADMIN` after the launch, and those that are running cannot be upgraded. A host without VMs would list nothing. |
| The daemon, through `/sys/class/net` | That shows the namespace in which it was mounted, which is the wrong one under `nsenter --net`. |
| The daemon, through rtnetlink | Chosen. One dump has every port's state, and the kernel announces changes. |

`/proc/PID/fdinfo` names a supervisor's taps, whatever its release. Their indexes rise in the order of the cards.

A dump can wait for a lock of the kernel's. So the check in the final pause reads the last look, and asks nothing.

## Spanning tree

The kernel refuses to set a port's state while its own spanning tree runs, and the bridge's settings are the operator's. Refusing every such bridge
would strand its VMs. So `prepare` waits. Copying meanwhile would save up to 30 s, but QEMU stops a VM whose stream is held up after its first pass.

## What is dead

A bridge without an uplink may be routed, or may have lost a card that a new kernel renamed. Both look alike, and the second is what a patch night brings.
So the host keeps a file for each bridge on which it has seen an uplink. A reinstalled host has forgotten that.

A dead bridge closes the host to all guests, as every problem does, although a VM on another bridge would be safe there.

## Wrong guesses

A test with a forward delay of 2 s passed, while every move with the default delay aborted: the destination took its source, which had not been told yet, for silent.

The first draft gave a mended tap its bridge's MTU, as a new tap gets. But a bridge that has just been made has 1500 until its uplink joins, and
the tap would then have held it there. A mended tap keeps its own. That in turn held a bridge at 1500 whose uplink had come back with 9000,
so a tap that is its bridge's limit is raised to the uplinks' MTU.

Every port but a tap first counted as an uplink. A container's veth then hid a dead cable, and a VM was moved there and cut off. But ignoring veths would
blind a host that is itself in a container. So a veth into another namespace counts only while the bridge has no other uplink, and is not remembered:
a routed bridge would otherwise be dead once its last container had stopped. A host in a container therefore misses an uplink that was removed.
