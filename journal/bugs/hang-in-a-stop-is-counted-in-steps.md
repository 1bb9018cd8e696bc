# A hang that met a stop was counted in `steps`

**Found by** an earlier tester, a model.

**How it showed.** A QEMU hung while it was told to stop, for a pause or a reboot. `steps` gained all that time.

**Cause.** The odometer ran until QEMU answered.

**Fix.** The time of a `stop` that takes 3 s or more is left out.

**Test.** `a_hang_that_meets_a_stop_is_not_counted_in_steps`.

**Cost.** `steps` also lacks whatever the guest really ran during such a stop.
