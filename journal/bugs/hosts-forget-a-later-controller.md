# Hosts forgot a controller that was added after they joined

**Found by** the tester of etcd and tokens, a model.

**How it showed.** The second controller was down for a while, and the first died meanwhile. No host called the second when it returned.

**Cause.** A running daemon tried only the live controllers and those that it knew at its start.

**Fix.** It also tries those in its notes, last.

**Test.** `a_controller_that_is_no_longer_named_as_live_is_still_tried_last`, and
`a_host_returns_to_a_controller_that_is_not_in_its_settings_and_was_away` in the simulator.

**Cost.** Up to four more tries when no controller answers.
