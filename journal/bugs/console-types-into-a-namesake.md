# `guest console` types into a namesake

**Found by** the tester of earlier leads, a model.

**How it showed.** A console slept while its VM was deleted and the name given away. It then went on with the new VM.

**Cause.** Each call went by name.

**Fix.** It looks the id up once.

**Test.** `a_console_that_sleeps_through_a_deletion_does_not_pass_to_a_namesake`.

**Cost.** One more call when the console opens. Not timed.
