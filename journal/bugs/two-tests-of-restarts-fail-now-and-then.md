# Two tests of restarts fail now and then

**Open.** Each failed once among 493 tests that ran side by side, and passed in two earlier full runs. Neither repeated alone, in 24 and 12 runs. Neither test was changed, and 0.6.0 was not tried.

- `a_start_that_fails_is_no_run`: `guest recover --afresh` booted a copy of a local folder from before the VM's last run, just after the daemon had been killed. That would be a stale boot. The cause was not traced.
- `a_stopped_vm_comes_back_stopped_after_its_host_has_lost_power_and_the_ledger_its_disk`: the step count was 3 × 10^12, where the test expects 2 × 10^12. One order to restart had been overtaken and repeated,
  which probably counted. The guarantees promise only a multiple.
