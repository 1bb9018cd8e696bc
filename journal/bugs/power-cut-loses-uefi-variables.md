# A power cut lost UEFI variables that were seconds old

**Found by** the tester of crossed features, a model.

**How it showed.** On btrfs, a host lost power 3 s after its guest had stored a variable. The next boot lacked it.

**Cause.** Nothing synced the `nvram` file while its VM ran.

**Fix.** QEMU syncs each write before the guest goes on.

**Failed first.** A thread of the supervisor synced after each write, so the confirmation still came one sync too early.

**Test.** `a_uefi_variable_is_durable_when_it_is_confirmed`.

**Cost.** One sync for each byte that the firmware stores, which [tripled a first boot](../uefi-variables.md). When the store is full, the
firmware rewrites all of it; that was not timed. A move's blackout has one more sync, since the destination writes its flash out as it starts.
