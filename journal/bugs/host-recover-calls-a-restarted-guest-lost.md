# `host recover` called a restarted guest lost

**Found by** a tester, a model, who ran it as a host with `on-failure` guests returned.

**How it showed.** It exited with 1, and said "g7 is still lost: g7 is not lost: it is on host-0" of up to 15 of 16 guests. All of them ran.

**Cause.** It took any refusal for a failure, if the guest had been listed as lost.

**Fix.** After a refusal it shows the guest again. It waits up to 10 s while that gets no answer, or while the refusal may pass and the guest restarts by its rule.
Without an answer it says "may still be lost".

**Weighed.** Taking `too_late` for success: that also means an outdated copy. Waiting for every guest: a missing `--powered-off` would take 10 s to say.

**Test.** `recovering_a_host_succeeds_while_its_guests_restart_by_themselves`, which failed three times of three without the fix.
It also showed that the first fix missed the guests that were found lost only after the list.

**Cost.** One more call for each refused guest.

## Its twin: a VM that was off

The outside record of real VMs found that the fix waited only for guests that restart by their rule. A VM that was off comes back with its host whatever that rule says,
and was still called lost. The command now also waits if the host is up, where no `--powered-off` can be missing.
`recovering_a_host_succeeds_while_its_stopped_vms_come_back_by_themselves` failed six times of six without that, and passed 13 of 13 with it.
