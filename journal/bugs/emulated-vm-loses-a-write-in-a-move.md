# A move of an emulated VM could lose a write

**Found by** a tester of real VMs, a model: 2 of 74 moves of busy Linux guests on a loaded machine aborted with "memory differs". Its logs were lost. Without `--compare-memory` such a move commits.

**How it showed again.** Linux guests did not show it in 484 busy moves and 303 disturbed ones, so we cannot say that the tester met this cause. Two guests that were written for it did:

| Guest | Moves that differed |
| --- | --- |
| Counts in one page. It is paused in a move, which is cancelled, and resumed in the next. | Each. Plain QEMU 10.0.2 leaves the write out of its stream too. |
| Refills its TLB for one page until it is preempted, then writes on for a while and leaves the page. | 2 of 114, and 1 of 360, on a loaded machine |

**Cause.** Under emulation a vCPU logs only its first write to a clean page, and its TLB then lets it write unlogged. When QEMU clears the dirty bits, it takes that right away only if some page
was not yet waiting to be sent. A stream that inherits the log of an earlier one thus never does at its start. The second guest aims at a TLB entry that is filled across the clearing; that
race is our reading of QEMU, and was not traced.

**Fix.** The source's supervisor follows the pages in QEMU's stream, and keeps a hash of each that a vCPU may still write unlogged. A lap of RAM later, or at the end, it reads the page from QEMU's memory and
adds it to the stream if it has changed. The stream keeps its form, so any release can receive it. The first lap is in doubt only near its end, or after an inherited log that [cannot be made up for](resume-in-a-vms-move-puts-all-ram-in-the-final-pause.md).

**Rejected.** Comparing all memory takes 1.7 s of blackout for 5 GiB, and only aborts. A size of RAM that QEMU's fast path does not take would change every existing VM.

**Test.** `cluster::vms::memory::a_vm_that_is_resumed_in_its_second_move_arrives_with_every_write`, and `mending::tests` in `machines/qemu`. The second guest's moves all agreed afterwards, but 345 are too few to prove that.

**Cost.** Only under emulation. The relay copies the stream twice more, and the final pause reads the last two passes again. A host that may not read another process's memory cannot send such a VM.
A source of 0.3.0 still has the bug.
