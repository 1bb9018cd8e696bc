# A shutdown that was called off blocked a drain in an upgrade

The tester of these fixes, a model, found this. Under a controller of 0.5.0, every move aborted for ten minutes.

**Cause.** That controller names no release, so the source feared that the destination would drop the shutdown.

**Fix.** One that nobody wants obeyed now holds a guest back only from a host that is known to be too old.

**Test.** Only the tester's script, which needs a controller of 0.5.0.

**Cost.** Under a controller of 0.5.0, a move may drop a shutdown that was called off.
