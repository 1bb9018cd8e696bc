# A failed host was later shown as done

**Found by** the tester of the operator's tools, a model.

**How it showed.** A rollout ended with a host `failed`, within its budget. After ten later rollouts of that host it showed the host as `done`, and `rollout report` exited with 0.

**Cause.** A host's mark kept only 8 turns of ended rollouts, and a host without a turn in a rollout that is done counts as done. In a cancelled one it went back to `waiting`.

**Fix.** A turn stays for as long as its rollout is remembered, unless the rollout shows the same without it.

**Weighed.** A list of the failed hosts in the rollout's record would go stale, since a host can be repaired after the end.

**Test.** `a_failed_host_is_shown_as_failed_however_many_rollouts_follow` in the simulator, and `a_host_gets_no_turn_while_it_has_too_many_to_remember` in the controller.

**Cost.** To bound the mark, a host with 256 such turns gets no further one until the oldest is forgotten.
