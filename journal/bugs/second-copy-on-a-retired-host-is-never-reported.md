# A second copy on a retired host was paused in silence

**Found by** the tester of recoveries, a model, before 0.4.0 was released.

**How it showed.** A retired host returned with a guest that had been deleted as lost. No problem and no log line named
it, and `guest delete ID` said `not_found`.

**Cause.** Disputes came only from audits, which leave out retired hosts.

**Fix.** The controller that pauses such a copy records the dispute and logs an error. It ends the dispute when the
process is gone.

**Test.** `cluster::recovery::strays::a_deleted_guest_that_a_retired_host_still_runs_is_named_until_it_is_ended`.

**Cost.** One write for each such copy.
