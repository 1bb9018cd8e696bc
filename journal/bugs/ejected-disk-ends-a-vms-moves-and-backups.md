# A guest that ejected a disk could no longer move

**Found by** the tester who followed other projects' bug reports, a model.

**How it showed.** A guest on i440fx ejected a disk. Every later backup and move failed.

**Cause.** ACPI's hot plug was on for the root bus.

**Fix.** It is off. Streams are the same without it: VMs of two machine types moved from 0.5.0 and back, and rebooted after each move.

**Test.** `a_guest_cannot_eject_its_disk_and_so_still_moves`.

**Cost.** No guest can unplug a device of the root bus.
