# A reboot in a throttled move stopped the guest for seconds

**Found by.** The tester of the core, a model.

**How it showed.** A guest was rebooted twice under a dirty limit on a slow link. No vCPU stepped for 4.5 s.

**Cause.** A reset waits until the limit has allowed the last one's pages, and its hold keeps every vCPU out meanwhile.

**Fix.** It waits for at most half the move's blackout limit, which the daemon tells the guest. Letting the vCPUs pay
the debt would only have stalled each at its next clean page.

**Test.** `migration::a_dirty_limit_keeps_no_reboot_waiting_for_long` in `machines/synthetic`.

**Cost.** A guest that reboots very often on a slow link may now abort its move instead of being frozen through it. A
guest of 0.3.0 has the fix once it has moved.
