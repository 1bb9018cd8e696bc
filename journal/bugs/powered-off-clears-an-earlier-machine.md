# The word that a spare was off cleared an earlier machine of its name

**Found by** the tester of recoveries, a model, by reading the code. It was not shown on real processes.

**How it would show.** `--powered-off` is given for a spare's guest. A guest of the retired machine before it is then recovered without that word.

**Cause.** The word was noted for the name, and ended all doubt about it.

**Fix.** It is noted only if the guest may be on a retired machine, and just one is in doubt. Otherwise it counts for that recovery alone.

**Test.** `the_word_on_a_later_machine_clears_no_earlier_one_of_its_name`, in the controller.

**Cost.** While two machines of a name are in doubt, each recovery that they concern needs the flag.
