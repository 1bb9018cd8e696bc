# Checking the kernel's log of a VM's writes

**The problem.** A VM's move rests on one log, the kernel's, where it once had QEMU's too. A write that the log misses after its check is
lost, and reading all RAM in the final pause would stop a large VM for seconds. So the source is compared after the handoff. That cannot undo
a loss, and it must neither slow a drain nor add a way in which a guest runs twice.

## The comparison after the handoff

| Option | Why, or why not |
| --- | --- |
| A new mark between `given` and `left` | It changes the handoff's model, and a host of 0.5.1 could not read it. |
| Finish the part, and compare in a task of its own | Safety to reboot, adoption and the ledger's record would each need a second list of such copies. |
| End the copy first (`Relinquish`), then compare | An ended supervisor exits, and counts as a process of unknown role in heartbeats. |
| **Compare at `left`, before the rules' `End` is carried out** | Chosen. The rules already do nothing with such a copy but end it. An unfinished part already keeps its host from being safe, and is taken up by the next daemon. The outcome and the seats do not wait for it. |

The result is stored in the mark's label, and travels in the source's reports. Of two reports the greater result stands, so a late `pending`
cannot hide a difference. A source that has finished with `pending` on record, as after a power cut, is shown as `not_made`.

The deadline is 5 s and 5 s a GiB. Each new daemon begins it anew.

## The hold

It is an ordinary pause without an owner or a ttl, as a recovery's hold of doubt is. A new kind of hold would have needed every older reader to
know it. So it travels, is copied as a stop, and only an administrator ends it. A reboot waits under any pause, so `reboot` and then `resume`
discards the memory before one more instruction runs.

The source asks the destination and a controller at once. The first needs no controller, and the second finds a guest that has moved on. The
request's id names the migration, so the guest's own receipts keep a repeat from undoing an operator's resume.

The part does not finish before the guest has had its hold, even if the process that showed the difference has died. So a silent destination
keeps the source from being safe to reboot. We chose that over a duty in the ledger, which can be lost.

| Fault | Result |
| --- | --- |
| The source's daemon dies | The next one compares again, or goes on to the hold. |
| The source's process dies, or stays frozen past the deadline | `not_made`, and an event. The guest is not held: nothing speaks against it. |
| The source loses power after the difference and before the hold | The guest runs on. The ledger has the event if the report got through. |
| The destination's daemon is down | The source repeats its request. |
| The guest dies | It is lost as any other. The source is not saved, since the disks have gone on. The controller answers `lost` even if it will restart: the restart waits for the source, and at first each waited for the other. |
| The ledger is lost | The source's inventory lists the attempt for as long as it owes the hold, even without a process. |
| The guest is saved in a later move before its hold | Open: `lost` ends the source's duty, and a recovery brings that memory back unheld. |

Keeping the source until the operator decides was rejected. Nothing can be repaired from it, and it would block the drain.

## Trust

A miss is one field of the host's notes. It is reported within the offer of QEMU, since a controller of 0.5.1 takes any problem that it does
not know to keep all guests away. Trust could have returned with the next kernel, but that is every patch night, and the cause may be the
hardware. So the operator names the migration in a setting, which cannot excuse a later miss.

A VM with nested guests is known to write past the log, so its misses do not count.

## The trial

Hosts start hundreds of times in the tests, so the trial has no QEMU of its own and boots nothing. In the rehearsal's QEMU, seven bytes over the
reset vector make the vCPU count. The daemon drives a virtio disk and a balloon through the monitor's port commands. The disk is the daemon's
own program, read by direct I/O: a file in memory would pin no page, and the VMs' storage may hang. The production tracker copies that VM, and
its audit must find nothing.

The trial does not include vhost-net, so no VM uses that.

Its first version never ended its wait for the disk. It had started QEMU without names for its threads, and a nameless vCPU that runs
cannot be told from a thread in a read. The host then only distrusted its log, as it should.

## What the checks catch

One build had each planted bug behind a switch.

| Planted bug | Seeds with devices, until one failed | Transfer tests |
| --- | --- | --- |
| `disks-are-not-awaited` | 4 | Caught |
| `discard-is-not-named` | 6 | Caught |
| `save-follows-the-last-scan` | 3 | Not caught: their save always writes one page, which is named already |
| `log-is-not-checked` | 7 | Caught |
| `source-is-not-compared` | 4 | Out of their reach |
| `unproved-log-is-trusted` | 20 | Out of their reach |

One script each catches `miss-is-not-noted`, `silence-passes-for-equal`, `difference-dies-with-its-source` and `nested-guests-trust-the-log`.

The check before the final pause leaves out pages that are still owed, or that wait for a disk. A script that wrote past the log to such a
page saw it arrive and no miss, which is right. The scripts now write to an empty page.
