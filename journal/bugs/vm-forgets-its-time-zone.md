# A VM forgot its time zone

**How it showed.** A guest that keeps its battery clock in local time, as Windows does, booted hours off after a power cut, a fresh boot or the restore of a backup.

**Cause.** Only its supervisor knew the offset, and passed it on only with the VM's memory.

| Option | |
| --- | --- |
| A key in the definition | A running VM's definition cannot change, and the offset does twice a year. |
| **Part of the run state, and of the copies of its stops** | Chosen. Those already reach every restart and recovery. |

**Fix.** As chosen. A backup names the offset too, and its restore gives that to the create as `clock_offset_s`.

**Cost.** One more copy of the stops when the guest changes its zone. Nobody waits for that, so a power cut within two seconds can lose it. A host of 0.5.1 ignores the offset.

**Tests.** `a_vm_keeps_its_time_zone_through_a_power_cut`, and its twins for a fresh boot and a backup. Each was seen to fail first.
