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

**Left.** The guest runs before its start is noted, so one that dies in that time is recovered from the same copy again (`a_recovered_guest_runs_only_once_its_saved_copy_is_used_up`,
which is expected to fail). It has taken no command, and a VM whose disks it wrote boots afresh, so only its packets show that. A fix is possible, and has not been built: start it under a hold
that ends once a host has the note. An engine's hold will not do, since it lapses with its daemon. So the next daemon must finish the note, and the hold must not be copied as a stop.
