# A soak passed a canary that had failed

**Found by** a tester, which is a model. The canary's pinned VM never came back; or it crashed while the controller changed; or a guest died on it for the second time. It also took a stopped VM for a load.

**Cause.** The soak's first reading was in one controller's memory, excused guests by id, and was taken before the stays had ended.

**Fix.** A canary is healthy only once its VMs have booted. Its boots and lost guests, with their generations, are in the rollout's record. Only running guests count as a load.

**Test.** `a_failed_start_is_named_and_keeps_the_next_replica_up` and `a_soak_remembers_its_canary_through_a_change_of_controller`. The second death and the stopped VM have no test in the project.

**Cost.** About 100 bytes for each canary in the record. A controller of 0.6.0 drops them, and the reading is then taken anew.
