# A left-out controller made good hosts refuse every token

**Found** by the tester of [the fix for hosts that were down](host-that-was-down-takes-dropped-tokens.md), a model, before any release had that fix.

**Cause.** In the middle of `finish`, a host has its new certificate and still trusts the old authority. A living controller that was left out then proved itself,
and said "unknown authority". The host took its own keys for dropped.

**Fix.** That refusal counts only from a controller whose authority is later than the host's own.

**Test.** `a_controller_that_is_left_out_makes_no_host_doubt_its_keys` in `wire/keys/tests/keys/rotation.rs`.

**Cost.** Such a refusal from a controller with older keys no longer tells a host anything.
