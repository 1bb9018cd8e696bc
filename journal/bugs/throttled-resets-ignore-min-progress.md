# The dirty limit slowed a rebooting guest below its min_progress

**Found by.** The tester of the core, a model.

**How it showed.** With `min_progress` 0.8, a guest that rebooted every 60 ms kept 0.56 of its speed.

**Cause.** Speed was measured only in windows with no change of epoch, and those left out every wait of a reset.

**Fix.** A window is left out only if something other than a reboot has stopped the guest.

**Test.** `outbound::strides::tests` in `engine/transfer`. A first test on real processes, which expected an abort that
names `min_progress`, passed without the fix and was dropped.
