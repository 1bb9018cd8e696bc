# `--afresh` under the create's request id booted nothing

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** The call said that the lost guest "has booted afresh", and exited with 0. No process ran.

**Cause.** The lost guest itself had been made under that request id, and was taken for its own successor.

**Fix.** A repeat must name the guest that the successor `replaces`, and deletes nothing. A record that was rebuilt from a
host names none; it counts as a successor only if the named guest is no longer lost.

**Test.** `afresh::a_request_id_that_made_another_guest_is_refused`.
