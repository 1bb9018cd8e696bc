# A paused rollout was ended as a drain

**Found by** seed 91,007,473 of 30,000 with `--rollout`: a host was `done`, and had never been patched.

**Cause.** After an empty ledger, a host's cordon came back before the order that it belonged to. With no order to look at, the controller woke a drain's chore for that id.
By the time the chore ran, the rollout was back. No host of it was emptying, which for a drain means done.

**Fix.** The chore checks the order's kind inside its transaction. That covers rebalances too.

**Test.** That seed, in `testing/sim/tests/seeds.rs`.
