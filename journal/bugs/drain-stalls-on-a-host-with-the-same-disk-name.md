# Two disks of one name stalled a drain

The tester of patch nights, a model, found this. The same refused step was planned for ever, and no cause was shown.

**Cause.** Plans knew only the sizes of local disks.

**Fix.** They know each host's disks by name, also those that the plan brings, and the hosts that other VMs' claims bar. A clash
is a named blocker.

**Test.** `a_plan_puts_no_two_disks_of_one_name_on_a_host`.

**Cost.** A plan has fewer destinations for such a VM, and compares names. Not timed.
