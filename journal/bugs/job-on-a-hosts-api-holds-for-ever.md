# A job that knew only its host's API left its hold after the guest had moved

**Found** by the tester of the clients, a model. `guest pause web --ttl forever --request-id J -- CMD` ran while `web` was drained away.
Its resume got `not_here`, and so did the process that it left, for 12 hours.

**Cause.** Under a caller's request id that process only cancelled the pause by that id. Others can know such an id, so a host does not
pass the call on to a controller.

**Fix.** The process also withdraws the job's own tries, which a host passes on. It does so whatever the resume's failure was, since a
host that is down at first says `not_here` later.

**Test.** `a_job_that_knows_only_the_host_ends_its_hold_after_the_guest_has_left` in `cli_holds.rs`.

**Since then,** the process [no longer cancels by the id](left-process-ends-the-next-runs-hold.md).
