# A repeat of `--afresh` deleted a saved guest

**Found by** a tester who followed earlier testers' leads, a model, on 0.3.0.

**How it showed.** `--afresh` under the request id of a living namesake booted nothing, exited with 0, and deleted the lost
guest despite its saved copy.

**Cause.** Any guest that was made under the request id was taken for the successor, and then every lost namesake was
deleted.

**Fix.** A repeat must name the guest that the successor `replaces`, and deletes nothing. A record that was rebuilt from a
host names none; it counts as a successor only if the named guest is no longer lost.

**Test.** `recovery::namesakes::a_namesakes_request_id_gives_up_no_saved_guest`.
