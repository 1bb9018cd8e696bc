# A guest that moved while the ledger was away takes no commands

**Found by** the tester of the core, a model.

**How it showed.** Once the source's daemon was down too, controllers refused every command.

**Cause.** Only the recorded host was asked to judge the token.

**Fix.** The move's destination is asked next.

**Test.** `a_guest_that_has_moved_in_an_outage_takes_commands_without_its_source`.

**Cost.** Such a command makes one more call. Not timed.
