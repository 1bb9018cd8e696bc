# A used request id made a token for another console

**Found** by the tester of clients, a model. The second token had no record and no event.

**Cause.** A console token's record lacked its guest.

**Fix.** Its scope is recorded as `console of GUEST`.

**Test.** `each_console_has_a_token_of_its_own_on_record` in `testing/system/setup/left_out.rs`.

**Cost.** Nothing succeeds a console token that 0.5.0 recorded, so it must be revoked before `finish`.
