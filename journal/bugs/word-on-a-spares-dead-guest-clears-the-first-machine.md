# The word on a spare that had only a dead guest cleared the machine before it

**Found by** the tester of moves and recoveries, a model.

**How it showed.** A machine was retired while it ran a guest. Its spare's only guest crashed, and the spare was retired too. After
`--powered-off` for that guest, the first was recovered without the word, and ran twice.

**Cause.** A machine that was retired with no living guest was not counted, so [the earlier one seemed to be the only one](powered-off-clears-an-earlier-machine.md).

**Fix.** While another is in doubt, an empty one counts too. So do two whose boots are unknown. Nor is the word
noted while a successor is silent, since it may be about that one.

**Test.** `the_word_on_a_spare_that_had_only_a_dead_guest_clears_no_earlier_machine`, in the controller.

**Cost.** In those cases each recovery that concerns the first machine needs the flag.
