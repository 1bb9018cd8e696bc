# Killing a VM's processes skipped the hook's cleanup

**Found by** the tester of the operator's tools, a model.

**How it showed.** The supervisor, QEMU and the hook's keeper were killed together, as a kill of their cgroup does. No `cleanup` followed.

**Cause.** Only the keeper knew that one was owed.

**Fix.** Each keeper has a note in the host's folder in memory, and a lock that shows it alive. The daemon looks for notes without one every
2 s, and starts another keeper. So does a supervisor before its first `prepare`.

**Test.** `a_cleanup_follows_although_its_keeper_was_killed_too`.

**Cost.** A note and a lock in memory for each VM with a hook, and the daemon's look every 2 s. Not timed.
