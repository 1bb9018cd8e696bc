# A short pause was repeated on a later guest after a power cut

**Found by** the tester who checks the record of requests, a model, with `repeated-pause-with-a-ttl-acts-on-a-namesake`.

**How it showed.** A guest without `restart: on-failure` answered a pause with a ttl, and its host lost power within 1.5 s. The guest was booted afresh, and the repeat by name paused it again.

**Cause.** Such a pause was answered before its id was copied, so no other node had heard of it.

**Fix.** A pause with an id of its caller's own waits for the copy, for at most 0.5 s and half its ttl. One with an automatic id does not wait:
clients repeat those only within one call of 2 s, and the promise now says so.

**Weighed.** Having each fresh guest refuse such ids for 12 hours would stop every job that names its requests. Marking the copy as busy would spare the flushes, but hold more guests after a power cut.
Letting the resume go without its copy would bring the ended hold back, if the guest is given `restart: on-failure` after its loss.

**Tests.** `a_short_pause_just_before_a_power_cut_is_not_repeated_on_a_guest_that_is_booted_afresh` was seen to fail first. `a_short_pause_with_an_automatic_id_waits_for_no_other_host` states the limit.

**Cost.** The pause and its resume each wait for three disks. These are two runs each of 200 pairs through a controller, with five hosts on one disk, a debug build, and a load of 150 on 32 cores:

| ms | Median before | Median after | 99th percentile before | 99th percentile after |
| --- | --- | --- | --- | --- |
| Pause | 4.8, 1.5 | 11.9, 11.2 | 33, 12 | 50, 79 |
| Resume | 3.8, 2.0 | 12.0, 10.3 | 74, 22 | 52, 101 |

The scenarios' storms name their requests, so they pay this too. They were not timed again.
