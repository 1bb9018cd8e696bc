# A second drain loosened the first one's default limits

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A plain drain ran. A second, with `--max-blackout 5s`, took its host over, and guests stopped for 700 ms.

**Cause.** A limit that was left out was read as no limit. So it was for `deadline`, `per_host` and `per_destination`.

**Fix.** A drain takes over only if its limits are within the running one's defaults too. It waits if those defaults are within
its own limits, for the guests concerned, and is refused otherwise.

**Test.** `a_second_drain_loosens_no_limit_that_the_first_has_by_default`. One case of
`of_two_drains_the_one_that_keeps_the_limits_of_both_moves_the_guests` demanded the bug, and now demands that the drain waits.

**Cost.** A second drain with `--per-destination` above 1, or with a mix of tighter and looser limits, is now refused.
