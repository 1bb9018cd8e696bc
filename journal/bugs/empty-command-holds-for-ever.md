# `guest pause web -- $UNSET` held the guest for ever

**Found** by the tester of clients, a model. With the variable unset the CLI ran nothing, exited with 0 and left a hold.

**Cause.** The parser gives the same for `--` with no words as for no `--`.

**Fix.** That is bad usage, with exit code 2, before any call.

**Test.** `an_empty_command_is_bad_usage_and_takes_no_hold` in `cluster/cli_holds.rs`.
