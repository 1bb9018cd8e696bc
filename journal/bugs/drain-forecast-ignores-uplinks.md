# A drain's expected time ignored uplinks and destinations

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** Behind an uplink of 20 Mb/s, 0.27 s were expected and 13.7 s taken.

**Cause.** The time came from the sources' links alone.

**Fix.** It is at least that of the busiest link or uplink that the planned moves cross.

**Test.** `tests::pace::the_time_that_a_drain_has_left_counts_its_uplinks`, and
`cluster::nights::a_drains_dry_run_counts_the_link_of_its_destination`.

**Cost.** Each report of a drain looks at up to 4,096 planned moves. An uplink that only later ones cross is not
counted.
