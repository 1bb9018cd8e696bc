# The judge expected a hand-out on a host that it had never reached

**Found by** the simulator on 0.5.1, with `replay 73000134 --rollout`: "h0 was handed out twice". The judge was wrong.

**How it showed.** Three of four hosts stored the hand-out, and the message to the fourth was lost. So were the three calls that would have
caught it up, between restarts of the controller. Within three seconds those three hosts and the ledger had lost their disks.
The fourth then gave the rollout back as it had been before.

**Why the product is right.** No byte that a node could read told of the hand-out, which is [the limit of lost records](../limit-lost-records.md).
A hand-out that waited for all its carriers would let one silent host stop the night.

**Cause.** The judge excused a host that a fault had kept from storing the hand-out, but a lost message was not among those faults.

**Fix.** It also excuses a host if a message with that very hand-out was lost on its way there, and only until the host's disk has it.
A host to which it was never sent is still not excused, nor is any if no disk took it.

**Test.** `a_hand_out_outlives_all_disks_but_one_only_if_its_message_reached_that` plays both cases, and holds the judge's view against the rollout's.
