# A controller's restart gave a move a new deadline

**Found by** the simulator, in seed 2610 on 506bb7f.

**How it showed.** A move with a deadline of 10 s was aborted after 17 s. A controller had been up for the last 5 s before the deadline.

**Cause.** A controller that inherits a move counts from its own start, and relies on the source for the deadline. Here the starter had died before it told
either host, and the source's daemon was frozen. Controllers kept taking that host from each other, so none called it silent.

**Fix.** If a host of an inherited move does not answer, and the wall clock says that the deadline is under a second away, the move is called off.

**Test.** `a_restart_gives_no_new_deadline_to_a_move_whose_source_does_not_answer` in the simulator.

**Cost.** A controller whose wall clock is ahead calls such a move off early, if one of its hosts fails to answer for 0.5 s.
