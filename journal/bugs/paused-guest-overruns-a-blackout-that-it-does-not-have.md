# A paused guest overran a blackout that it did not have

**Found by** a tester of the record of requests, a model, in the script of this name.

**How it showed.** A paused or suspended VM moved to a near host under a `max_blackout` of 5 ms. The move aborted for an overrun, though its guest would not have run anyway. On a busy machine the default limit did the same.

**Cause.** Its final pause got more time only if the round trip alone ruled the limit out.

**Options.** Treated as a stopped VM was, its final pause could last until the deadline, and a resume would wait as long. A sealed guest takes no command, so it cannot tell of one.

**Fix.** The daemon can. The limit now counts from the first command that it brings to the guest, sealed or not. A pause before the seal is also lifted when the guest's holds lapse. Stopped VMs go by the same rule.

**Cost.** One more question to the guest before each final pause. Any command starts the limit, even one that leaves the guest stopped.

**Tests.** `a_suspended_guest_moves_although_its_final_pause_is_slow`, which was expected to fail, and `the_limit_begins_when_a_wake_waits_for_a_sealed_guest`.
