# A confined token's call acts after its guest's labels have changed

**Found by** the model that built [confined tokens](../confined-tokens.md).

**How it showed.** By reading: a controller checks the labels, and then sends the call. A change could be acknowledged in between.

**Cause.** Nothing looked at the labels again.

**Fix.** The call carries the labels that its token needs. The guest's host has each change before that is acknowledged, and refuses the call as `unsent` if
they no longer match. What a host has begun runs to its end, as after a revocation.

**Tests.** `a_call_that_was_let_in_before_a_change_of_labels_does_not_act_after_it` and `a_confined_call_takes_its_labels_along_to_the_host`.

**Cost.** A host parses the guest's rules for each such call. A token that has just been given a guest is refused until that host has heard.
