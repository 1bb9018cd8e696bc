# The host that keeps a saved copy decides who starts it

## The problem

`guest recover` is the one step that starts a guest on anybody's word but its previous host's. It
must start the guest once, under concurrent calls, repeats and a ledger that is rolled back. It must
work on another host than the one with the file, which is usually cordoned. And a try that fails must
leave the file usable.

## The options

These were reasoned about, and not measured.

| Option | What goes wrong |
| --- | --- |
| A conditional write in the ledger | An old ledger disk allows it again. |
| Use the file up, then start the guest | A host that dies while it loads the file has cost the guest. |
| Start it stopped on the keeper, and migrate it | It needs memory on a host that is being emptied, and every fault of a move. |
| **Claim on the keeper's disk, start, then use up** | Chosen. |

The starting host first shows the guest as a process of its own, and only then claims the file, by
compare-and-swap on the keeper. A controller asks all hosts twice. The first round reads the claim.
If the second finds no process, whoever made that claim has failed, and the next may replace it.

One round was my first design, and is wrong. It can ask the starting host just before that begins,
and the keeper just after the claim, and so take a live claim for a dead one.

Once the guest runs, both hosts write that its older copies are outdated, and the keeper deletes the
file. Either record refuses the next recovery. If the guest starts and dies before either is written,
or while its own host writes, the file can be used again. No caller was told of that start.

## Generations and epochs

The copy that may have run on could have moved again, behind a host that is retired or excused, and
nobody knows how often. So each claim adds 2^32 to the generation and to the epoch. `moves` shows
the generation's low half.

## What is saved

A new call for a stopped copy's whole state would not exist in guest processes of 0.2. But the
calls for its status, history, receipts and vCPUs work in every build, sealed or arrived, and
together they lack only the meter and the phase of the guest's own reboots. A rescue is therefore an
ordinary snapshot with more in its header.
