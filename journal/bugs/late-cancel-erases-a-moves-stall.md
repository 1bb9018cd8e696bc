# A late cancel erased a move's stall

**Found by** the tester who checks records of clients' requests, a model, in one of 30 to 110 moves that were cancelled in the switch-over.

**How it showed.** The finished move lost its `stall_ms`, and so did its event.

**Cause.** The source's answer to the cancel was from within the final pause, and was recorded last. It counted as the newer, since it had as many bytes sent.

**Fix.** Of two reports with the same bytes, the one that has measured the blackout is the newer.

**Test.** `a_report_from_within_the_final_pause_does_not_erase_its_figures_if_it_comes_last`.

**Cost.** None known.
