# A revocation succeeded while a host still took the token

**Found by** the design reviewer.

**How it showed.** `token revoke` exited 0 and named no host. Twenty seconds later the token deleted a guest on a host that was
cut off.

**Cause.** One host's disk was enough for success.

**Fix.** The controller calls every host that is not retired, 256 at a time. It succeeds once all have the revocation and one has
it on disk. Otherwise it answers `unreachable` with their names, and a repeat goes on from there. `host revoke` does the same,
without the revoked host.

**Test.** `a_revocation_fails_and_names_each_host_that_has_not_stored_it`. The simulator checks every host at the moment of
success.

**Cost.** While any host is silent, a revocation takes 3 s and fails, though all other nodes obey it. In a large fleet it costs a
call to each host, for up to 20 s a try. That was not measured.

**What a host that hears no controller may do.** It serves tokens as before. Its API exists for outages: ending a hold, a backup
job's pause and snapshot, and stopping a guest. Refusing those after some time would turn each long outage of the controllers into
one of the guests, to guard against a token that the operator has now been told still works there. The operator can act on that
name.
