# A rerun pause still said "paused" of a running guest that 0.3.0 had started

**Found by.** The tester of the fixes to the core, a model.

**How it showed.** After an upgrade, a second `guest pause --request-id j` exited with 0 although that hold had ended.

**Cause.** [The first fix](rerun-pause-says-paused-while-guest-runs.md) is in the guest's process, which is the old
one until it moves.

**Fix.** The driver looks at the holds after such an answer, and refuses for a process of another build. Through a
server of 0.3.0, which takes no try id, the client looks at the holds itself.

**Test.** `driver::old_pauses::tests` in `machines/supervisor`, which came with the fix. The tester's script shows it on
a real process of 0.3.0. `a_rerun_through_a_server_without_try_ids_succeeds_only_with_a_hold` in `engine/http` has the server.

**Cost.** One more call to the guest's process for a pause under the caller's own request id, and one more request to a server of 0.3.0.

What served only daemons of 0.3.0 has since been removed, with its tests.
