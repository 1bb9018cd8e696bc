# The word on a spare that had come back cleared the machine before it

**Found by** the tester of the latest fixes, a model.

**How it showed.** A machine and then its spare were retired, each with a guest, and the spare came back empty. After `--powered-off` for the
spare's guest, the first machine's was recovered without the word, and ran twice.

**Cause.** The spare's return left [one machine in doubt](word-on-a-spares-dead-guest-clears-the-first-machine.md), with both machines' guests.

**Fix.** The mark notes that its guests are mixed, and no word is noted until no machine is in doubt.

**Weighed.** Keeping the guests of each machine apart would spare the spare's guests the flag, and change the mark's form.

**Test.** `the_word_on_a_spare_that_has_come_back_clears_no_earlier_machine`, in the controller.

**Cost.** Until then, each recovery of either machine's guests needs the flag.
