# A host that was done waited again after a reinstall

**Found by** the tester of the signed record, on 0.3.0.

**How it showed.** A waiting host was retired, and the rollout called it `done`. A new machine took its name, was `waiting`, and
got the patch command.

**Cause.** `done` was read from the retirement, and nothing recorded it.

**Fix.** The write that passes the name on also records a finished turn in each running rollout that had not handed the host out.
It is still shown as `retired`.

**Test.** `a_host_that_is_done_by_its_retirement_stays_done_when_a_new_machine_takes_its_name`.

**Cost.** None. 0.3.0 reads that turn as any other.
