# A restart forgets a hold that has just been granted

**Found by** a model that ran `scenarios/unattended.toml`.

**How it showed.** A guest whose host lost power just after a pause with a ttl came back running.

**Cause.** Such a hold was copied up to 1.5 s after its answer.

**Fix.** It is copied first if the guest would come back under its id: it has `restart: on-failure`, is off, or has just moved.
The answer waits for 0.5 s or half the ttl at most, and otherwise says `durable: false`.

Other guests' pauses do not wait, and their copies say so. If such a guest gets the rule too late for its host, it comes back held. A host that learns of
the rule copies the stops before the change is answered. One that sees the process die takes the mark off, since it has all that the guest had granted.

**Tests.** `a_hold_with_a_ttl_outlives_a_power_cut_just_after_its_pause`, `no_guest_runs_under_a_fresh_hold_in_a_restart_that_is_allowed_only_afterwards`
and `a_restarted_guest_is_not_held_if_its_host_had_the_rule_or_has_outlived_it`.

**Cost.** Such a pause, and its resume, each wait for a sync on three hosts. So does a change of the rule. A guest that gets it after its host has died needs one `guest resume`.

**Weighed.** Copying every pause with a long ttl first, and waiting out the short ones in such a restart. That needs no resume, but slows callers who never use restarts.
