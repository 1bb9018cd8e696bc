# A restart forgets a hold that has just been granted

**Found by** a model that ran `scenarios/unattended.toml`.

**How it showed.** A guest whose host lost power just after a pause with a ttl came back running.

**Cause.** Such a hold was copied up to 1.5 s after its answer.

**Fix.** It is copied first if the guest would come back under its id: it has `restart: on-failure`, is off, or has just moved.
The answer waits for 0.5 s or half the ttl at most, and otherwise says `durable: false`.

**Test.** `a_hold_with_a_ttl_outlives_a_power_cut_just_after_its_pause`.

**Cost.** Such a pause, and its resume, each wait for a sync on three hosts.

**Left.** Other guests' pauses do not wait. If one of those dies within 1.5 s, and is given the rule while the hold would have lasted, it runs
(`a_fresh_hold_outlives_a_restart_that_is_allowed_only_afterwards`, which is expected to fail).
