# A rerun pause said "paused" through a host of 0.3.0

**Found** by the tester of the record, a model. With a new CLI and controller and an old host, as in the middle of an
upgrade, a rerun of `guest pause --request-id job` exited 0 although that hold had ended.

**Cause.** The old daemon skips the request's `needs_hold`, and the controller passed its answer on.

**Fix.** A host says in its facts that it obeys that field. For any other, the controller looks at the guest's holds
before it answers. If it cannot, the answer is `unreachable`, and the try is withdrawn.

**Test.** `a_rerun_through_a_host_that_skips_needs_hold_succeeds_only_with_a_hold` in the simulator, whose network
drops the two fields.

**Cost.** One more call to a host of 0.3.0 for each pause with a try id. One new field, `checks_holds`, which 0.3.0 skips.

What served only daemons of 0.3.0 has since been removed, with its tests.
