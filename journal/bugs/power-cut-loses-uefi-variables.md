# A power cut lost UEFI variables that were seconds old

**Found by** the tester of crossed features, a model.

**How it showed.** On btrfs, a host lost power 3 s after its guest had stored a variable. The next boot lacked it.

**Cause.** Nothing synced the `nvram` file while its VM ran.

**Fix.** QEMU syncs each write before the guest goes on.

**Failed first.** A thread of the supervisor synced after each write, so the confirmation still came one sync too early.

**Test.** `a_uefi_variable_is_durable_when_it_is_confirmed`.

**Cost.** One sync for each byte that the firmware stores, and a first boot stores about 15,000. So that boot's time follows the storage's:

| Storage, on a busy machine | First boot |
| --- | --- |
| A fast disk | [24.5 s in place of 7.7 s](../uefi-variables.md) |
| btrfs on a loop device | About 170 s. The tester's script allows 70 s, and so no longer gets to its power cut. Given longer, it passes. |
| One that syncs in 50 ms | Over 12 minutes, by arithmetic |

When the store is full, the firmware rewrites all of it, which must take far longer; that was not timed. A move's blackout has one more sync, since
the destination writes its flash out as it starts.

Four UEFI tests keep their stores in memory because of this cost. `a_vm_is_held_until_its_nvram_has_a_variable_whose_write_failed` pays it.
