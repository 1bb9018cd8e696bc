# A step of the clock refilled the budget of cuts

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** With one cut allowed in an hour, a second came seconds after the controller's clock was set.

**Cause.** A cut's age came from wall clocks.

**Fix.** Each controller counts the hour from when it first saw the cut, on its monotonic clock, and then drops it from the ledger.

**Cost.** If all controllers restart within that hour, it begins again.

**Test.** `a_step_of_the_clocks_does_not_refill_the_budget`, in the simulator.
