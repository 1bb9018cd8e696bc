# A panic could leave a controller hung

**Found by** the helper who listed the known bugs, a model, by reading 0.3.0.

**How it showed.** A failed write to an eventfd once panicked a host's worker thread, and the daemon hung. Hosts have since
exited on such a panic. Controllers did so only for their own background tasks.

**Cause.** A hook would have let any client end a controller with a request that panics. Since then, panics in clients' requests are confined.

**Fix.** A controller has the hook too, and is restarted.

**Test.** `runtime::tests::a_panic_on_the_second_runtime_ends_a_controller`.

**Cost.** A call from a host that panicked a controller would now end it. None is known.
