# `--afresh` answered with another guest

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** Two lost guests were recovered by id under one request id. The second call printed the first guest, and
exited with 0.

**Cause.** Any guest that was made under the request id was taken for the successor, and then every lost namesake was
deleted.

**Fix.** A repeat must name the guest that the successor `replaces`, and deletes nothing. A record that was rebuilt from a
host names none; it counts as a successor only if the named guest is no longer lost.

**Test.** `afresh::a_request_id_that_made_another_guest_is_refused`.
