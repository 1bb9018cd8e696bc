# Open: a stopped VM's move reports a blackout

**Found by** the tester who checked the record of requests, a model.

**How it shows.** The move and its event have a `blackout_ms` past `max_blackout`, with `overran` false, although nothing ran.

**Cause.** The limit is lifted for a VM that is off, and its final pause is still timed.

**Fix.** None was built. A figure of zero would be too low if a start came during that pause, so the source must first know of that.

**Test.** `a_stopped_vms_move_reports_no_blackout_past_its_limit`, which is expected to fail.
