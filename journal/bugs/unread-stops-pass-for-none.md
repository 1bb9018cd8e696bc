# Stops that are unread, or too large, pass for none

**Found by** a tester, which is a model.

**How it showed.** Files of over 64 MiB were taken for empty, so guests came back under new ids and without their stops. On a busy machine that happened with 17 MiB too. A file that could not be read ended all durability, with no problem shown.

**Cause.** Reading had a limit and writing had none. A host that had not read its file within 0.25 s answered that it had no copy. The error of a read was dropped.

**Fix.** Notes and stops are read whatever their size. A host that has yet to read its stops says so, and counts as a silent keeper. A failed read raises `records_damaged` until one succeeds.

**Test.** `a_restart_waits_for_hosts_that_are_slow_to_read_their_stops`, `a_host_that_cannot_read_its_stops_shows_a_problem` and `notes_of_any_size_are_read`.

**Cost.** One field in a host's answer. A restart waits up to two minutes for such a host.
