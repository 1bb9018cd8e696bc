# A host showed a guest that had just arrived without its rules

**Found by** the tester of histories, on 0.3.0.

**How it showed.** In a fleet of more than six, a guest's new host showed no labels or rules for most of a second.

**Cause.** The same as in [the guest that was moved against its rules](guest-that-just-moved-is-moved-against-its-rules.md):
the rules followed with a heartbeat.

**Fix.** They are on the destination's disk before the copy begins.

**Test.** `a_guest_arrives_with_its_rules_and_with_a_change_that_was_made_on_its_way`, on real processes.

**Cost.** See there.
