# A handoff with libvirt drops settings in silence

**Found by** a tester, which is a model, on 0.6.0. An import dropped changes that awaited the next boot, a board's serial number, a bridge's MTU and a pending reboot, and left a balloon inflated and a card unplugged. A failed one left its downtime limit. An export dropped the clock's zone, and failed for a CD or the 2 MiB firmware.

**Cause.** Each was missing from a list of special cases.

**Fix.** Whatever the definition says and the live XML does not is named. The serial number, the zone, the firmware's size and the limit are kept, and the balloon is emptied. The MTU is named as a loss. A pending reboot, an unplugged card, packed rings and stored bitmaps are refused by the dry run.

**Test.** `whatever_awaits_the_next_boot_is_named`, `a_written_domain_keeps_its_clock_its_firmware_and_its_board`, and those in `vms/libvirt/open_bugs` that have no mark.

**Cost.** More imports need `--accept-loss other`.
