# A client kept its commands at a controller that could not deliver them

**Found** by the tester of clients, a model, as a lead from the code. A controller that is cut off from the hosts still
answers lists. A long-lived client that also read lists never asked a second controller, so its commands timed out.

**Cause.** The client turns to the next server only when the first has lately answered nothing, and any call counted.

**Fix.** For a command, only answers to commands count.

**Test.** `a_command_leaves_a_server_that_answers_only_other_calls` in `engine/http/tests/server/failover.rs`.
