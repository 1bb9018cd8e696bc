# A backup that was called off could kill its VM

**Who found it.** `an_agent_freezes_the_guest_which_thaws_even_on_another_host_and_without_daemons`, in one run of CI, and then in 12 of 24 runs on a busy machine.

**How it showed.** A move ended a backup that was waiting for its guest's agent. QEMU died, and the VM was lost.

**Cause.** A backup noted how to give each disk its own node back before it had put the filters in. Since [a stop can be given up](../making-a-vm-still.md),
the filters might never go in, and each device was then given the node that it already had. That this is what QEMU dies of is inferred from the fix. 0.6.0 took that path only if QEMU refused a filter.

**Fix.** An order is undone only if it has succeeded.

**Test.** That one, unchanged. It meets the case by chance, and passed 24 of 24 runs afterwards.
