# A moving VM was slowed to a halt while the controller was down

**Found by** the tester of VMs, a model. A VM that needed no throttle was slowed to nothing while its copy waited for clearance.

**Cause.** A waiting stream is read slowly. The policy took that for the link's rate and judged passes by it, and nothing ever lifted a slowdown.

**Fix.** After 250 ms of waiting for clearance, while the link is dialled again, and after a long pass in which nothing landed, the policy neither measures
nor judges. It lifts the slowdown, and starts afresh when the wait is over.

**Test.** `a_stream_that_waits_does_not_slow_its_guest`, of the policy. It came with the fix; the tester's script showed the bug before.

**Cost.** A VM that needs a throttle converges again after the wait. QEMU applies a new figure only at its next passes, so a lift takes some seconds, and
over a dead link may come only with the abort.
