# An imported VM boots into emergency mode

**Symptom.** `guest import` exited with 0. The guest mounted a volume by `/dev/disk/by-id`, did not find it, and stopped in emergency mode.

**Cause.** A disk had no serial number in the definition. The import listed `<serial>` among 21 losses, most of them harmless, and went on.
Its twins were the same: the bus, the world-wide name, the PCI address, and the slot after which a guest names its card.

**Options.** A serial number alone would have left the twins. Refusing every loss would have refused every domain, since each has a `<metadata>`.

**Fix.** The definition [keeps the hardware](../a-vm-keeps-its-hardware.md). A loss that the tenant would notice stops the import, unless
`--accept-loss` names its kind. A restored backup keeps serial numbers and devices too.

**Cost.** An imported VM cannot go to a host of release 0.5.1. A script that imports must name the losses that it accepts.

**Test.** `vms::libvirt::novas_i440fx_keeps_its_hardware`, and `a_domain_keeps_its_hardware_and_the_rest_is_named`.
