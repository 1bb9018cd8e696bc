# A used request id made a token for another console

**Found** by the tester of clients, a model. The second token had no record and no event.

**Cause.** A console token's record lacked its guest.

**Fix.** Its scope is recorded as `console of GUEST`.

**Test.** `each_console_has_a_token_of_its_own_on_record` in `testing/system/setup/left_out.rs`.

**Cost.** Nothing succeeds a console token that 0.5.0 recorded, so it must be revoked before `finish`.

The tester of this fix found that a request which 0.5.0 served is refused when it is repeated. That stays: its record does not
say which console it was for, so an answer could be a token for another.
