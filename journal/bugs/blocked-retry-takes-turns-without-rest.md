# Open: a retried host that is blocked takes a turn every few seconds

**Found by** the simulator, in one of 500 fresh rollouts: `stillpoint-sim replay 7100099 --rollout`.

A VM stays through its host's patch, and its owner withdraws `if_pinned` after that has begun. The patch fails, and the operator runs `rollout retry`.
The VM now blocks the host, which gives its turn back after 3 s. A retry is taken to be empty, so it gets another turn at once, without the wait that other hosts get.

The rollout then alternates between `running` and `blocked`, and logs `host_emptying` each time. The blocker is named, nothing is patched, and the host's VMs stay off.
Unpinning the VM removes the blocker.

`begin_retries` and `give_turns` should heed the host's setback. No fix was built.
