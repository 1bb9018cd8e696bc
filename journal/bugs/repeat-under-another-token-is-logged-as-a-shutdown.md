# A repeat under another token was logged as a shutdown

**Found by** the tester who checked a record of requests, a model.

**How it showed.** One token shut a VM down and started it. Another repeated that shutdown, which did nothing. The log then ended with a
shutdown of a VM that ran.

**Cause.** A host reports each repeat, and the log told reports apart by their actor too. A guest knows a repeat by its request id.

**Fix.** The actor is no part of an event's identity. The first report stands.

**Test.** `a_repeat_under_another_token_is_no_second_shutdown`.

**Cost.** The log does not show who sent such a repeat.
