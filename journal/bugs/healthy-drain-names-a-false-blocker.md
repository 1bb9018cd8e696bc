# A healthy drain named a blocker

**Found by.** The tester of patch nights and monitoring, a model. 0.3.0 did not have it.

**How it showed.** Under `--max-in-flight 1`, the host that waited showed "no move of it could be started" for 30 s.

**Cause.** A source was judged by its own plan, and by the moves beside its steps. A schedule for several hosts is
stored under one, and a seat can be held by a move anywhere.

**Fix.** Its guests' steps count whoever has them, and a standstill is unexplained only while no move of the drain gets
on.

**Test.** `a_source_is_at_no_standstill_while_a_move_of_its_drain_goes_well` in the controller.
