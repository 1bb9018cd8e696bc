# A short pause was repeated on a later guest after a power cut

**Found by** the tester who checks the record of requests, a model, with `repeated-pause-with-a-ttl-acts-on-a-namesake`.

**How it showed.** A guest without `restart: on-failure` answered a pause with a ttl, and its host lost power within 1.5 s. The guest was booted afresh, and the repeat by name paused it again.

**Cause.** Such a pause was answered before its id was copied, so no other node had heard of it.

**Fix.** A pause with an id of its caller's own waits for the copy, as one without a ttl does, and says `durable: false` if that fails.
Having each fresh guest refuse such ids for 12 hours would have stopped every job that names its requests.

**Left.** A pause with an automatic id still waits for nothing (`a_short_pause_with_an_automatic_id_is_not_repeated_on_a_fresh_guest_after_a_power_cut`, which is expected to fail).
The CLI and the Rust client repeat one only within its call, so a caller must take that id from the answer and send it again. Closing that would make every pause wait for three disks.

**Test.** `a_short_pause_just_before_a_power_cut_is_not_repeated_on_a_guest_that_is_booted_afresh`. It was expected to fail until this fix, and did.

**Cost.** Such a pause and its resume each wait for two neighbours, for at most 0.5 s. The pause waits for at most half its ttl. The speed was not measured.
