# A slow switch let a wrong word run a guest twice

**Found by** the tester of records, a model.

**How it showed.** A cut-off host's switch needed over 5 s to say "on". `--powered-off` was taken, and the guest ran on two hosts.

**Cause.** The check of a word waited only 5 s, and took a later answer for none.

**Fix.** The switch gets the fence file's whole `timeout`. The client gives a retirement as long as a fence.

**Test.** `no_word_is_taken_against_a_slow_switch`.

**Cost.** If the switch is dead too, each word waits until its agent gives up, 30 s at most by default. That is once for each guest of a host that is
recovered on the word without having been fenced. A client of 0.5.0 waits only 30 s for a retirement.
