# A dead guest's half tick let its successor's old disk boot

**Found by** a tester of [the half tick](skipped-round-lets-an-old-disk-boot.md), a model.

**How it showed.** A VM was recovered afresh as soon as its host had rebooted. Its folder was copied, and it was rebooted and shut down. The copy booted.

**Cause.** The dead guest's half tick came 5 s after the daemon's start, and replaced the successor's later tick in the host's notes. A stopped VM gets no other.

**Fix.** Only the guest that last started on the files gets a half tick.

**Test.** `a_dead_guest_leaves_its_successors_date_alone`, which was not run before the fix.

**Cost.** None known. No field or refusal is new.
