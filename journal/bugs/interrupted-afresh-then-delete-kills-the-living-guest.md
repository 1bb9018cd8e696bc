# A crash in `--afresh` left two guests of one name

**Found by** the tester of leads, a model, on 0.3.0.

**How it showed.** The controller died while the new guest booted. The lost guest stayed listed for good, and `guest delete
web` then ended the living one.

**Cause.** Booting and deleting were two steps, which only a repeat under the same request id joined.

**Fix.** The successor's record names its predecessor (`replaces`). Whichever write first shows that it has started, the
create's or an audit's, deletes that one guest.

**Test.** `afresh::a_controller_that_dies_during_the_boot_leaves_one_guest`.

**Cost.** A guest's record has two more optional fields. A controller of 0.3.0 drops them when it rewrites the record, and
may still leave both guests; calls by that name are then refused.
