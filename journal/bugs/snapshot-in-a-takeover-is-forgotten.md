# A snapshot during a takeover was forgotten if its QEMU died

**Found by** a tester, a model.

**How it showed.** `virsh snapshot-create --disk-only` during a handoff, and then the death of the domain's QEMU, left a definition that named the old image.
Its next boot lacked all writes since the snapshot. If our copy had loaded the stream, it was kept in doubt, on a file that had become a base.

**Cause.** The handoff made the domain transient, so that nobody could boot it. libvirt notes a new image only in a definition, and forgets a transient domain with its QEMU.

| Option | Result |
| --- | --- |
| Take the images from the live XML when the definition comes back | The first fix. It needs a living QEMU. |
| Poll the live XML into our record | Not built. It misses all that happens while the daemon is down or waits. |
| Have libvirt refuse snapshots | Not built. We know no way but a job, and that blocks the stream too. |
| **Keep the definition, with an option that no QEMU knows** | Chosen. libvirt keeps it up to date, and `virsh start` fails with that option's name. |

The [rules](../takeover.md) and their model are the same: "defined" now means that it can boot. `Forget` removes a definition that has the option.
A transient domain gets such a one too. Where the rules would doubt our copy, the driver first compares the images, and ends the copy if one is new.

**What the first version broke.** A model that read it found both, and each test failed on that version.

- libvirt allows `virsh managedsave` of a domain that has a definition, and its image boots in spite of the bar. So a doubted copy had a rival. Our copy now yields to saved memory too: `a_domain_that_libvirt_saves_in_an_export_is_libvirts`.
- `Forget` waited for libvirtd, and an imported VM took no commands meanwhile. The removal now goes on behind the record's end: `an_imported_vm_takes_commands_while_libvirtd_is_down`.

**Cost.** The model has neither snapshots nor saves.

- A `virsh start` meanwhile gets as far as QEMU's arguments, so libvirt may change the owner of the files.
- An export whose daemon restarts, and whose domain gets a snapshot and dies before it has run, ends a copy that was whole. Its disks are right.

**The bar is now a device.** An option can only be added by writing the whole definition, which overwrote a snapshot that came after our reading of it. A second look mended that only if the QEMU still lived.
libvirt attaches and detaches a device under its own lock. An `evdev` input needs no address and no controller, so the definition is the same afterwards. `an_import_never_writes_a_whole_definition` shows it.

**Tests.** `a_new_image_stays_the_domains_although_its_qemu_dies_in_the_handoff` and `a_transient_domain_stays_so_and_leaves_no_copy_on_an_image_that_has_become_a_base`.
