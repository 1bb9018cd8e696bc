# A flattened clone never started

**Found by** the tester of untried leads, a model.

**How it showed.** A stopped local clone was flattened with `qemu-img`. Starts failed, and no change could drop its base.

**Cause.** Any change of a local disk's bases was refused.

**Fix.** They can be dropped. The host still refuses that while the image names a base.

**Test.** `a_local_clone_that_was_flattened_starts_without_its_base`.

**Cost.** None known. It only removes a refusal.
