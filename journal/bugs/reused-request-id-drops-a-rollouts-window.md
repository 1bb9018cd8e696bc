# A reused request id dropped a rollout's window

**Found by** the tester of clients, a model, on 0.5.0.

**How it showed.** `rollout start` was run again under its id, now with `--until`. It succeeded, and a patch began after that time.

**Cause.** A repeat was compared with the rollout's record, but for the two fields that a resume can change.

**Fix.** The record keeps a hash of those two as they were first asked for. A duration such as `8h` is hashed as written, so a true repeat passes.

**Test.** `no_repeat_acts_on::rollouts`.

**Cost.** A rollout's record has a new field, `first_budget`, and its id is refused with other terms.
