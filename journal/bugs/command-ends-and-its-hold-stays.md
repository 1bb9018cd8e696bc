# A hold outlived its command after an outage

**Found by** the tester of the operator's tools, a model.

**How it showed.** The cluster was away for over 30 s when the command of `guest pause --ttl forever -- COMMAND` ended. The program said only that the hold might not have lasted, and the guest stayed paused.

**Cause.** It gave up its resume, and nothing took that over.

**Fix.** A resume that does not prove that the hold is gone is left to `stillpoint withdraw`, as a failed pause is, and the command that ends the hold is printed.

**Test.** `cli_holds::a_hold_ends_although_its_host_was_away_for_long_when_the_command_ended`.

**Cost.** None.
