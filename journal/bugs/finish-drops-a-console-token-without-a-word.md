# `keys finish` dropped a console's token in silence

**Found** by the tester of clients, a model. One name had tokens for two consoles, and replacing one passed for replacing
both.

**Cause.** A console token's record lacked its guest.

**Fix.** Its scope is recorded as `console of GUEST`.

**Test.** `each_console_has_a_token_of_its_own_on_record` in `testing/system/setup/left_out.rs`.

**Cost.** Nothing succeeds a console token that 0.5.0 recorded, so it must be revoked before `finish`.
