# The handoff with libvirt

**P9. A takeover or a return leaves the VM with exactly one owner, and never ends its last whole copy.**

`core/handoff/src/takeover.rs` has the rules, and `testing/sim/src/model/takeover` checks them. `node/host/src/takeover` follows them.

A trial moved running domains both ways. Its order was: stream, commit, kill the source, undefine. Its drafts lost the VM twice, and `virsh resume` ran the old copy after the stream.
libvirt takes no part in a protocol, so each of its answers may be out of date when it arrives.

## Import

1. Give every refusal. Subscribe to the domain's events. Write the record, with the inactive XML, the autostart flag, and the QEMU's process id and start time.
2. **Bar the domain's definition,** so that it cannot boot. The rules call that `Undefine`, which it was [at first](bugs/snapshot-in-a-takeover-is-forgotten.md).
3. Start our QEMU for a stream. That proves access to the disks, and takes no locks.
4. Stream. Require "completed" from **both** ends. libvirt's reason for the pause says whether the guest is to run.
5. **Freeze their process.**
6. **Confirm** that it was not resumed: no resume event since step 1, on an unbroken connection, and no command under way.
7. Have our QEMU take the disks and let go of them again. Compare both memories, and mend ours.
8. Write the commit.
9. Look that ours still lives. Kill theirs, and wait until it has exited or each of its threads is exiting in the kernel.
10. List the guest as Stillpoint's. Take the locks, give our copy the right, and remove the definition and the record.

Before the commit, a failure or a restart of either daemon undoes it: thaw, cancel the stream, resume the guest if the stream has stopped it or else have its QEMU lock its images, end ours, lift the bar, and remove the record.
If ours dies after the commit while theirs lives, take the commit back on disk, and then do the same.

## Export

1. Give every refusal. Subscribe to events. Write the record, with the run state. Take no more commands for the guest.
2. Define the domain **with the bar,** and create it, paused and waiting for a stream.
3. Copy. Stop, compare all that was sent, seal, and only then send the devices. The supervisor does the last two in one step.
4. Wait until theirs has loaded or exited. **From here on, kill it only when it is frozen and confirmed.**
5. Resume it if the guest ran, or else have it lock its images. Write the commit. [If it refuses](when-libvirt-refuses.md), the export is undone.
6. End ours, unlist the guest, lift the bar, set the autostart, and remove the record.

Before the seal, a failure kills theirs, and ours runs on. After it, ours runs again only if theirs has exited, and step 6 of the import confirms that nobody resumed it.

## Where this differs from the first plan

- **Turning autostart off is not enough.** If their QEMU dies, `virsh start` boots the disks beside our copy, and some storage has no locks. So the definition is barred first, and freed last.
- **The export is no mirror.** `virsh resume` on a loading QEMU makes it run the instant it has loaded, so there is no moment in which to freeze and mend it. The stream must be exact when it ends, which our side can ensure.
- **Doubt is an outcome.** If their QEMU dies between its stream and the commit, ours may be the last copy, and may be stale or lack a write. It stays, held for an operator. In an export that takes two events: their death, and a resume or a lost watch.

## The check

The daemon looks and then acts, and anything may happen in between. Faults are deaths of the daemon, libvirtd, either QEMU or the host, a stream that fails even after its last byte, and a deadline.
Commands are `virsh resume`, `suspend` and `start`, autostart, and a boot by Stillpoint. Images have no locks.

| Faults and commands, each | States |
| --- | --- |
| 3 | 66,970 |
| 6 | 350,337 |

No rule is broken. `stillpoint-sim takeover --planted NAME` shows the trace for each of fifteen wrong orders, and a test requires that all are caught.
Two of those were at first caught for the wrong reason: one never killed their QEMU, and one ran a paused guest. Only their traces showed that.

## The driver

One loop looks, calls `next` and takes the step, in both directions and after a restart. A host has one record, since each handoff needs its VM's memory twice.

**How it reaches libvirt.** None of the other three was built.

| Way | Why not |
| --- | --- |
| Link `libvirt.so` | The program would neither build nor start without it. |
| Load it at run time | Unsafe calls, a thread for its events, and no way to give up a call that waits on a frozen QEMU. |
| Run `virsh` | A process for each look while the guest is stopped. Events would come over another connection, whose break proves nothing about the first. |
| **Speak its socket's protocol** | Chosen: 23 messages. Replies and events share one ordered stream, and a timeout is a broken connection, which the rules already know. |

I recalled one message's number wrongly, so the barrier's event never came. The import then undid itself after 3 s, as it should.

**To the ledger an import is a create, and an export a deletion.** So names, addresses, disks, room and request ids need nothing new. Three things differ:

- While the record is there, the host reports the guest as `Unknown`. Reported as `Starting`, a ledger that had forgotten the claim would list it, call it lost after an undo, and let `recover` boot it beside libvirt's.
- An import passes a cordon, unless that has been found safe: the VM is on that machine already.
- The model has one host. If that dies during an export, the guest may be started elsewhere, and the returning daemon would give libvirt a second definition. So `Unlist` asks the ledger, which says no if the guest has gone on or its disks are taken.

**What the model leaves out, and the driver adds:**

- `virsh snapshot-create --disk-only` during the stream leaves our QEMU with the file that has just become a base. So `Confirm` also translates the live XML again, and requires the same VM.
- The same snapshot, on a domain that is transient, is noted in no definition. A testing model found that the saved one then booted the base, with about 2,000 wrong blocks. Taking each replaced image from the live XML mended that only while their QEMU lived, so the domain now keeps a barred definition throughout.
- A write of the commit that fails may still be on the disk. Ours is ended before theirs is thawed, since a commit means nothing without our copy.
- An export's QEMU goes into the record only once it has its stream. One that the record lacks is found through libvirt and killed, or it would wait for ever.
- A note in the local folder would let `disk delete --orphaned` remove a domain's disk. It goes before libvirt gets the VM.

**Three mistakes that only real kills showed:**

- Any failed step called the handoff off. So a resume that found their QEMU dead lost the watch, and left a sound VM in doubt.
- A pidfd shows an exit only once the kernel has freed the process's memory. Their dying QEMU counted as alive, and an export ended our copy. A look now waits out an exit that has begun.
- If our copy died before an export's stream began, the daemon kept its end of the socket, and their QEMU waited for ever.

The steps are not in the fault table, whose labs have no libvirt. `vms::libvirt::faults` kills the daemon, the controller, libvirtd or either QEMU before each of the 19 steps. CI runs a few of those 95 cases, and `--run-ignored all` the rest.

## Drains and rollouts

A host gives all its domains or none, since one that stays keeps it from its reboot.

- **A drain** imports before it is recorded. It cordons and moves at once, so imports within it would have needed a new state for each host in the ledger, and hooks in the mover and the report.
- **A rollout** imports each host between its choice and its turn, and then chooses again, now knowing those guests. Meanwhile it chooses only among such hosts. Else it could prefer each host that still looks empty, and convert the fleet before its canary.

A dry run counts the domains, but its times and room leave them out, and it says so.

## What libvirt does

Tried once by hand on libvirt 11.3 with QEMU 10.0, as a session of its own, with a domain that has no disk:

- `virsh undefine` on a running domain also ends its autostart.
- The stream leaves it `paused (unknown)`, and a user `paused (user)`. Both reasons outlast a kill of libvirtd, which reconnects to a transient domain that is thawed later.
- If libvirtd is down as the stream ends, it later says `paused (migrating)`. Until a testing model found that, an undo left such a guest stopped.
- `virsh desc --live` serves as the barrier of step 6. With QEMU frozen it returns at once, and has an event of its own. With a resume pending it waits, and its event follows that of the resume.
- `virsh resume` on a loading domain succeeds, changes no state, and runs the guest once it has loaded. The first model had libvirt tell of that at once. Ask QEMU's own status whether it is still loading.
- Any command to its monitor marks the domain as tainted, also a dry run's.

## What it assumes, and what it does not promise

- A guest that runs always leaves an event, even if its QEMU dies at once. That was not tried, and the export relies on it.
- A frozen QEMU whose stream has completed has no disk request under way, and no write lock. So once all its threads are exiting it counts as gone, [which halves the pause](the-plain-stream.md). The model has no such state. One that was not frozen must exit.
- Nobody else thaws or migrates their QEMU, or defines the domain again. The cloud's own manager must have let go.
- Stillpoint never boots the guest while the record is there.
- If one copy dies while the other is being ended, the VM is lost, as it would be a moment later.
- A `virsh suspend` that races with our own resume may be undone. One that comes while the stream has the guest stopped does nothing.
- A guest that is stopped when the daemon dies stays so until the daemon is back.
