# A booting VM missed its power button

**Found by** a tester, which is a model. A pause started the VM again, and the resume pressed the button during its boot. The night stood still for five minutes.

**Cause.** There was one press.

**Fix.** The guest's authority presses again every 30 s, for a rollout's shutdown only.

**Test.** `a_press_that_the_guest_has_missed_is_repeated`.

**Cost.** A VM that still has a supervisor of 0.6.0 gets one press.
