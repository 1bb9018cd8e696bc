# Pledges: an outcome that the hosts obey

A move must have its outcome by the deadline, even if one host is silent, and that outcome must stay true. One host's mark cannot give both:
a source at `given` takes the guest back when it hears `renounced`, and a destination that has renounced runs when it hears that the source died.

| Option | Why not |
| --- | --- |
| Always wait for both hosts | One fault would miss the deadline. |
| Write the outcome, and then tell the host | It may have gone back on its mark in between. |
| Each host binds itself at its own deadline | In a partition both do, to opposite outcomes. |
| A new mark | Running guest processes accept only the numbers that they know. |

So the ledger first records one **arbiter**, by compare-and-swap. It asks that host to pledge that its own copy will not run, the host stores that in its
mark's label, and the outcome follows the pledged word. A pledge only takes a right away, so it cannot run a guest twice, and no host runs a copy on the ledger's word.

A pledged source says `given` and `died`. To its destination that is the same thing, so one of version 0.3 obeys without knowing of pledges.

If the other copy then proves never to have run, the pledger saves its own, and a controller recovers that unasked.

A new incarnation of the ledger appoints only a destination that has not said ready, since it may have lost an arbiter whose outcome was shown. That makes the outcome late when a restart meets a
silent host, which we prefer to a false one. If a ledger loses writes unnoticed and both hosts pledge, the commit wins, and the guest runs.

A source that died sealed cannot pledge an abort: its destination may already have heard of the death, and run. Its destination is not asked to, since that
would cost a guest that can be kept. That outcome waits.

The model checks that an outcome which any incarnation has shown stays true. With two faults it found one exception: a source whose save was overtaken, and
which then loses power, answers from its file, so the move reads `committed` and `saved` though the guest had resumed there before it died.
