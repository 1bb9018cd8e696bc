# Killing all of a VM's processes skips the hook's `cleanup`

**Found by** the tester of the operator's tools, a model.

**How it shows.** Create a VM on a host with a `vm_hook`. Send SIGSTOP and then SIGKILL to its three processes together, as a kill of their cgroup would: the supervisor,
QEMU and the hook's waiting shell. The hook gets no `cleanup`, even after the guest is deleted and the daemon restarted. If only the supervisor is killed, it does.

**Cause.** Only that shell knows that a `cleanup` is owed. The daemon keeps no note of it.

Open.
