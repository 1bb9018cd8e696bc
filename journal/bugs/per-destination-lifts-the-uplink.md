# `--per-destination 1` let more copies onto an uplink

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** Six sources sent three times their uplink's rate with that option, and twice without it.

**Cause.** `--per-host` and `--per-destination` lifted the limit on sharing for every link on the path.

**Fix.** They lift it only on the destination's link.

**Test.** `tests::pace::a_limit_on_destinations_lets_no_more_copies_onto_an_uplink`.

**Cost.** None.
