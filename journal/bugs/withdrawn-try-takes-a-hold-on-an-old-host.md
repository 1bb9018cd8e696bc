# In a mixed cluster, a withdrawn try held its guest

**Found by** the tester who checks a record of requests, a model.

**How it showed.** A withdrawn try was sent again after its guest had moved to a host of 0.3.0, and took a hold that its withdrawal could not end. And a guest process of 0.3.0 that had granted 16
tries confirmed each withdrawal, and kept the hold.

**Cause.** 0.3.0 does not read a try's bar, and the controller refused only the withdrawal for such a host. Its processes withdraw nothing from a full list, and nobody looked afterwards.

**Fix.** The controller refuses a pause with a caller's `try_id` for such a host, unsent. A daemon refuses the withdrawal of a try from a list that 0.3.0 has filled, and says to resume without `try_id`.

**Test.** `scripts::withdrawals::a_rerun_through_a_host_that_skips_needs_hold_succeeds_only_with_a_hold`, and `an_old_process_confirms_only_a_withdrawal_that_it_can_carry_out` in `machines/supervisor`.
`a_host_that_cannot_withdraw_one_try_gets_no_pause_that_names_its_try` in the simulator has the controller.

**Cost.** HTTP callers must leave out `try_id` until the guest's host is upgraded. The CLI and the Rust client are not affected.

**Test of what stays.** `a_host_of_0_3_takes_a_pause_that_names_its_try`, in the simulator, is expected to fail.

What served only daemons of 0.3.0 has since been removed, with its tests.
