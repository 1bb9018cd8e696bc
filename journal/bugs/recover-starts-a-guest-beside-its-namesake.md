# A recovery started a guest beside its namesake

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** A saved guest's name had been taken while its keeper was excused. `host recover` started it, and no call
by that name worked any more.

**Cause.** A recovery from a saved copy asked the hosts by id only, and reserved its place without looking at the name.

**Fix.** Hosts are asked by name too. The reservation is refused with `already_exists`, under the name's guard, while any
other undeleted guest has the name.

**Test.** `recovery::namesakes::no_recovery_starts_a_guest_beside_its_namesake`.
