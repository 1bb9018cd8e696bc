# The abort for a slow folder did not name it

**Found by** the tester of [the destination's trial](../ready-is-tried.md), a model.

**How it showed.** With 350 ms for each sync of the destination's local folder, every move under a limit of 300 ms aborted, for "waiting for the destination to verify its copy".

**Cause.** That step includes a sync of the folder, and only the source words the reason.

**Fix.** For a VM with local disks, the reason says so. The move still needs a higher `max_blackout`: the new names must be durable before the guest runs, and cannot be taken before it has stopped.

**Test.** `a_slow_destination_of_local_disks_has_its_folder_named`.

**Cost.** None. Only the reason's text changed.
