# `host fence` was refused under the default file

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** The manual said that the command cuts the power in any case. Without `allow = "power-off"` it got `forbidden`.

**Cause.** The manual was wrong. `check` is the only way to forbid all cuts, so the refusal stays.

**Fix.** The manual and the help now say what is needed.

**Test.** `the_guests_of_a_host_that_is_found_off_come_back_as_they_were` has the refusal. No test fails without the new wording, but for the comparison of the help with its page.

**Cost.** None. Only texts changed.
