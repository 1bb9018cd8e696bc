# Two changes took the same room

Two VMs were changed at once, and both got their host's last vCPUs. The same race could give both one address or device.

**Cause.** A change was only rehearsed in the ledger until its host had taken it.

**Fix.** The guest's record first gets the next edition, which counts as room, addresses and disks in use. A refusal frees it, and so does an audit after 40 s.
A check on the host was weighed, but it would not see a create that the ledger has just placed there.

**Test.** `of_two_changes_at_once_only_one_gets_the_last_vcpus_and_that_is_logged`.

**Cost.** One more write for each change. If its controller dies, a different change of that VM is refused for 40 s.
