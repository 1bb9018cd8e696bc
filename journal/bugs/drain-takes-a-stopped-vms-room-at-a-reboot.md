# A drain took a stopped VM's room while its host rebooted

The tester of patch nights, a model, found this. The VM stayed lost, beside its only disks.

**Cause.** A lost guest held no room.

**Fix.** It keeps its room. See [homes](../homes-of-lost-guests.md).

**Test.** `a_lost_vm_keeps_its_room_for_itself_until_it_is_deleted`.

**Cost.** A lost VM that nobody wants must be deleted to free its room.
