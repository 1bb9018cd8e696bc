# A hot VM's move hardly ended on a busy host

**Found by** a full run of the tests, in which two of the conformance suite's `throttle.rs` had not ended after 290 s.

**How it showed.** Without [the fix that was then suspected](vm-that-stops-writing-stays-slowed.md), those two took 72 to 242 s at a load of 40 to 70 on 32 cores. All passed in the end.

**Cause.** Nothing hangs. A trace of the policy in one run of 153 s showed two things, both before any memory is compared:

- Late slices undo the rounds. At the least share of 0.2%, single rounds still left up to 18 MB, on a link that carried 5 MB/s. We take it that the throttle's thread woke late,
  while the guest ran on. The rest fitted the limit after 109 s and again after 127 s, and each time the policy went on for a shorter pause, until 140 s.
- One test waits for 100,000 writes of a guest that its first rounds may have slowed. At a share of 4.5% that took 66 s.

**Fix.** Once the rest has fitted and grown again, the guest is stopped when it next fits. And that test lets its guest go while it waits.

**Test.** `a_slowed_guest_whose_rest_has_fitted_and_grown_again_is_stopped_when_it_next_fits`.

**Cost.** Such a move's last pages may take half of `max_blackout`, and not 20 ms.

**Left.** A host that is short of CPU still slows a guest less than it means to, so these moves still take minutes there.
