# A recovery used up the last copy, and failed

**Found by** the tester who checks the record of requests, a model.

**How it showed.** The recovered process was killed while its host noted the start. The call failed, and the next recovery got `lost`.

**Cause.** The host used the copy up first, and only then looked at the guest. It could not take that back, since the process could take commands from its start.

**Fix.** The process shows as starting until the host has noted its start, so no command, move or ledger depends on it. The host then looks at it. If it has died, the note is taken back,
the keeper is not told, and the call gets `failed`. The next recovery has a higher generation. If it lives, the recovery has succeeded, and is answered so even if the guest dies before the answer.

**Test.** `a_recovery_whose_guest_dies_at_once_keeps_the_copy` and `a_recovery_whose_guest_could_take_commands_uses_up_the_copy_and_is_not_refused` in the simulator.

**Cost.** A recovered guest takes commands one disk write later. On a slow disk the look comes after 1 s. The two hosts write their records one after the other.

**First try.** Answering `unreachable` made the answer true, and still lost the copy.

**Rejected.** A claim whose answer is lost has its hedged repeat refused, and the recovery fails with a retryable error. Accepting the repeat would also accept a late duplicate of the whole order,
after another recovery has found the first one over, and so run the guest twice.

**Since then,** the guest [runs only once its copy is used up](saved-copy-is-used-twice.md). No record says whether the tests above were seen to fail first.
