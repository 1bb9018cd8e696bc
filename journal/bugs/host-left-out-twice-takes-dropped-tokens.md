# A host that was left out of two rotations took dropped tokens

**Found** by a tester of keys, a model. The host missed `finish`, and then a whole second rotation. Its own API served the tokens from between the two.

**Cause.** It refused only the tokens of the keys that had signed its certificate, although it could hear of no later drop.

**Fix.** A host that knows that it is shut out [takes no token](../doubting-keys.md).

**Test.** `a_host_that_is_left_out_twice_takes_no_token_of_the_keys_in_between` in `testing/system/setup/left_out.rs`.
`a_host_that_was_down_during_finish_takes_no_dropped_token` no longer expects such a host to serve new tokens.

**Cost.** Its guests' holds cannot be renewed or resumed until it has joined again.
