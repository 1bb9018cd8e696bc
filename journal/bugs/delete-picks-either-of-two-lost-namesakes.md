# A delete picked either of two lost namesakes

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** Two lost guests were named g. `guest delete g` deleted the one with the lower id, and exited with 0.

**Cause.** The look-up by name refused only two living guests, and else took the first.

**Fix.** A call by name acts only if one undeleted guest has it, lost ones included. That covers `recover` too.

**Test.** `recovery::namesakes::a_name_that_a_lost_guest_shares_deletes_neither`.
