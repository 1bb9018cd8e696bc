# Rules for local disks, modelled before they are built

## The problem

A move of a local disk makes two files that no lock joins. In a spike, the stale source took `cont` and ran beside the
destination. The handoff's marks are gone after a power cut, and disks are not. The spike ended with a sketch in which a file's
name is its durable mark, and nobody had tested that.

The rules are now `Folder`, `Debt` and `Lineage` in `core/handoff/src/disks`. The model runs them with the
real `Part` and `Marker`, on two disks. A power cut keeps any subset of the unsynced changes to a folder, and no unflushed data.

## Decisions

**A second model, with bare processes.** The handoff's own takes 4.4 million states for two attempts and a fault. This one has
no authorities or outcomes, and takes 308,414 with about twenty more steps in each move.

**One copy on a host, and the attempt in its note.** The sketch had `PATH.incoming-MIGRATION`. A retry would then rename each disk,
which can be half done, and a move back would leave two sets of files. With plain suffixes a retry is one write of the note.
The source pays one more sync, before the pause.

**The ledger records only rollbacks.** The sketch had it record each generation and agree to each removal. Names alone decide unless an
operator has accepted an older copy. So no move writes the record, and a removal rests on a host's claim, which stays true.

**A copy that an operator gave up is removed only by an operator.** It may have writes that no other has.

## What broke in the sketch

I saw these while writing the rules. For each I then put the sketch's rule in, and the model failed.

| The sketch | Counterexample | Mend |
| --- | --- | --- |
| Remove `.leaving` once the destination has the name. | It takes the names, says so, renounces and gives them back. The source goes on, hears the old word, and removes the only current disk. | A host claims nothing while it has a part. |
| `.incoming` proves that the guest never ran there. | It does not prove that it never will. The source loses power, hears of `.incoming` and boots, while the destination is taking its names. | The same |
| Take the names before `ran`. | An order to run is sent, and the process hangs. The daemon renounces and gives the names back. The source dies, the mark becomes `revived`, and the old order runs the guest on `.incoming`. | Take them before the mark `revived` too. |
| Against `.incoming`, saved memory may resume. | A source writes its save, hears `renounced`, resumes, writes and loses power. The file is still there. A destination's save is as stale if its source went on unheard. | The note says which final pause the files match. It is written after the mark, and cleared before any start. |
| Remove `.incoming` once the source has its disk. | The source has renamed, and then loses power. Nobody is left to say that the guest never ran there, so it waits for ever. A retry that reuses the files does the same. | Both wait for `Released`, which needs durable plain names. |
| The source takes its name back once the destination will not run. | `renounced` is no such promise. A source renames at `recalled` and dies, and the destination is revived. Both have the name. | Only after `kept`, or on `Declined`. |
| A destination that has the name wins. | With two disks, a power cut leaves it one, and nothing ever boots. | It wins only with all. A source with any one takes the rest. |
| Nothing on a daemon's death | The next daemon sees names that were given back and never synced. It says `renounced`, and a power cut would bring them back. | A folder that was just read counts as unsynced. |

## What broke in my own rules

| Counterexample | Found by | Mend |
| --- | --- | --- |
| A source's process dies, and its debt with it. An empty debt reads as paid, so a torn copy is revived. | `disks`, 16,371 states | A debt that never began is not paid. |
| An operator accepts one host's copy, and then the other's. The second offer is lost, and has replaced the wait for the first. The old line boots. | `--rollbacks 2`, 23,570 | Waits add up, and end together only once the last offer is known to be taken. |
| A destination with one plain name declines, and is released. It removes its `.incoming` file first, and can never decline again. The other file stays for ever. | `--faults 2`, 75,866 | It declines only once no name is plain. |

The last passed at first. Whatever was said stays in the air, which is the hard case for safety and the easy one for progress.
Five broken rules got through for the same reason. Healing now uses only what a host would still claim.

## Searches

With `stillpoint-sim disks`, in a build like the tests', on a busy machine. The defaults are two hosts, one attempt and one fault.

| Arguments | States | CPU s | In the tests |
| --- | --- | --- | --- |
| `--faults 2` | 138,476 | 5 | Yes |
| `--attempts 2` | 308,414 | 12 | Yes |
| `--attempts 3 --faults 0` | 169,595 | 7 | Yes |
| `--hosts 3 --attempts 2 --faults 0` | 237,499 | 13 | Yes |
| `--rollbacks 2 --ledger-faults 1` | 577,772 | 20 | Yes |
| `--faults 3` | 588,546 | 20 | |
| `--attempts 2 --faults 2` | 2,229,641 | 83 | |
| `--attempts 2 --rollbacks 1 --ledger-faults 1` | 3,351,368 | 120 | |
| `--hosts 3 --attempts 2` | 6,442,634 | 377 | |

I broke 39 rules, one at a time: 29 in `Folder`, 3 in `Debt`, 3 in `Lineage` and 4 of the daemon's duties below. The tests' searches catch 38.
The other removes a copy that was given up, and a unit test has that rule.

## What it leaves out

- The data has one place, which both disks share. NBD, digests and base images are not modelled, nor a drive that lies about a flush.
- A failing disk is a step that is never taken. A destination whose disk fails just after it took the names cannot renounce, so the guest
  waits. It may boot there after a power cut, so its source cannot go on.
- A move of a VM with no process, a deletion, a change of the set of disks, and a host that returns with an old or empty disk.
  [A later rule](bugs/old-local-folder-boots-a-stale-disk.md) keeps an old one from booting.
- The ledger's outcome. A host that has lost its marks says `saved` if it finds a file, though it may have won the disks since.
- A lost ledger waits for every host. If an operator excuses the one with a later line, [others carry its offer](bugs/given-up-disk-boots-after-a-lost-ledger.md).
- Two acceptances with a lost ledger between them, and the first host silent, have no order, and [need a third](bugs/clock-orders-two-acceptances.md).

## The order of durable steps

`Folder` gives each step, and "sync" is of the folder. Hold one lock for the guest from the question until the step is done.

**A daemon that starts** reads the note and names, and syncs before it says or does anything. If a disk has two names, it refuses that guest.

**A move**

1. Destination, `receive`: remove an older copy as in `tidy`, or keep incoming files that were released. Write the note; sync. Create each
   `.incoming`; sync. Tell the source, with `left_by`.
2. Source: `Debt::begin`. If that returns false, the destination empties its files. Copy.
3. Source, `leave`: write the note; sync. Rename each disk to `.leaving`; sync. Only then ask for clearance.
4. Stop the guest, which flushes the source. Seal. Send what is owed, and have it flushed. The destination is verified only once the debt `is_paid`.
5. Destination, `before` the order to run or the mark `revived`: rename each disk to its name; sync.
6. Once its part has ended, the destination claims `Reached`. The source, once its own has: remove each disk; sync; remove the note; sync.

**An abort**

1. Destination: mark `renounced`, `dropped` or `saved`. Rename each disk back; sync. Nobody hears the mark until `may_say`, by any path.
2. Source: its process marks `kept` and runs. Rename each disk back; sync. End the part.
3. The destination claims `Declined`. A source that still has `.leaving` renames; syncs. Unless it still has its part, it answers with `release`.
4. Only now may the destination reuse its files, or remove them as in 6.

**A save:** write the file; mark `saved`; write `sealed_by` in the note; sync; end the process. A source whose process died sealed writes that too.
Pass `before` and `may_say` only a real mark, never one that was inferred from a file.

**A start:** the host has no part or process, and the lineage `allows` it. Use saved memory only if it `fits`. `start` clears `sealed_by`; sync. Run.

**An operator's acceptance:** every host has said that it has no part or process, or is off. Record `offer`. The host writes the note; syncs; renames;
syncs; and tells its `line`. Telling a line voids each offer that is on its way, for which `restart::Door` serves.

**A ledger that may have lost writes** calls `doubt` with every host, and clears no earlier move.

## Building it

**The disks have an id of their own.** The model has one guest, but booting afresh gives a VM a new id. So the definition carries `disk_set`.

**No lock is held across a wait.** A part's futures are dropped whenever news overtakes them, and a rename on another thread would go on
after its lock had been released. So the question itself starts the step, as a task. Until that ends, the folder answers nothing, `may_say` included.

**The ledger's list is the hosts' facts,** in steps of a sixteenth. A key for each VM would have cost every move a write of its own. A recovery asks the hosts afresh.

**The daemon's duties are played** by `stillpoint-sim seeds N --local-disks`. In no seed of the first 3,000 was a flushed write lost or a stale disk booted. 15 failed otherwise:

| Seeds | Cause | Mend |
| --- | --- | --- |
| 7 | The limit on a copy's time was set for guests of 1 MiB. These send 7.8 MB at 512 KiB/s, two to a link. | It grows by the wire time of the extra memory, and by nothing on a fast link. |
| 4 | The simulated operator never accepted an older disk if the VM also had saved memory. It read the wrong one of two refusals. | It reads the first. |
| 3 | A ledger went back while a guest was booted afresh, and kept both guests. The name was ambiguous, so it could be neither recovered nor deleted by it. | The ledger takes the successor from the carried record even if it has the guest. |
| 1 | The same, and `disk delete` removed a VM's last disks, which were listed as `deleted`. The ledger had gone back, the host had lost power before it noted the guest, and the only carrier was wiped. | See below. |

`deleted` is concluded from the lack of a record. The note could carry the guest's definition, so that a VM is remembered wherever its disks are. But it would then need a write at each
deletion and each boot afresh, or deleted VMs would come back. That is not built. The first answer was to have the simulator excuse such a removal, which hid a loss of data. Now the state is called `orphaned`, which is all that is known,
and the host removes such files only if the operator's call says that word. The simulator's check is as it was. [A later rule](bugs/forgotten-vms-disks-read-orphaned.md) asks for proof of the deletion.

**Real power cuts.** The lab answers each sync of a host and its QEMUs through its seccomp filter, and keeps what was synced. A preloaded library did that before, but QEMU
starts without an environment. The first random run found that a move failed whenever its source had rebooted since the destination last called it: the call met the dead
connection, and the controller's repeat was told that the attempt had been seen. The simulator had not found it.

After that, four runs made 504 moves of a raw disk and a clone under 366 faults, of which 150 cut a host's power. Each VM read all its data after each move, and found no error.
Their last check, for files left behind, wrongly counted a base's digest and so stopped at the first host. With that mended, three runs of 72 moves in all left no file.
