# A short pause is repeated on a later guest after a power cut (open)

**Found by** the tester who checks the record of requests, a model, with `repeated-pause-with-a-ttl-acts-on-a-namesake`.

**How it showed.** A guest without `restart: on-failure` answered a pause with a ttl, and its host lost power within 1.5 s. The guest was booted afresh, and the repeat by name paused it again.

**Cause.** Such a pause was answered before its id was copied, so no other node had heard of it.

**Tried.** A pause with an id of its caller's own was made to wait for the copy, as one without a ttl does. That was taken out again: each such pause and its resume
would wait for two neighbours, for up to 0.5 s, and automatic ids would still have the bug. It was neither timed nor tried under the audit.
Having each fresh guest refuse such ids for 12 hours would stop every job that names its requests.

**Tests.** `a_short_pause_just_before_a_power_cut_is_not_repeated_on_a_guest_that_is_booted_afresh` and
`a_short_pause_with_an_automatic_id_is_not_repeated_on_a_fresh_guest_after_a_power_cut` are expected to fail.
