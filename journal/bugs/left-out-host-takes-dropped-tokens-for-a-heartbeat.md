# A living host that was left out could take dropped tokens just after `finish`

**Found** by reading, by the model that wrote the drill of a rotation under load. One run of that drill on the old order did not hit the gap.

**Cause.** `finish` announced the drop once the controllers had their new certificates, which a host that has missed `rotate` cannot verify. That host found out only when it next dialled.

**Fix.** The drop is recorded and announced before any certificate changes.

**Tests.** `a_power_cut_after_any_message_shuts_nobody_out_and_another_controller_goes_on` in `wire/keys/tests/keys/rotation.rs` checks the order. The drill is
`under_load_no_node_takes_a_dropped_token_or_refuses_a_good_one_for_good` in `testing/system/setup/left_out.rs`.

**Cost.** A `finish` that is interrupted may have ended the old tokens already. It has passed its checks of them by then.
