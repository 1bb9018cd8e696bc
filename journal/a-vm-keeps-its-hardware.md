# A VM keeps its hardware

## The problem

A domain written after Nova's defaults was imported with exit code 0 and 21 listed losses, and booted into emergency mode: its volume's
serial number was gone, and with it `/dev/disk/by-id`. It had also lost its PCI addresses, SMBIOS data and CPU. A live takeover needs
more still: both QEMUs must be one machine, down to the sizes of their ROMs.

## Options

| Option | Verdict |
| --- | --- |
| Pass on libvirt's command line, filtered by driver | A trial did, and it loads. But any property of an allowed driver then reaches QEMU, such as `romfile`, and `domxml-to-native` omits the MTU and the queues. |
| A Rust variant for each of 37 devices | Not built. Each would need its own parser, row and schema, for keys that most share. |
| **One `Device` with a model and typed keys, and a table of which model takes which** | Chosen. The flags, `guest show` and the rules all work from the keys. |
| A second way to start QEMU, for VMs with `hardware` | Not built. A plain VM is laid out as it starts, by the rule that QEMU used for it, so there is one path. |

A VM without the new keys stores none, so release 0.5.1 still reads it. Its first change that needs one lays out the old definition first,
which keeps each address.

The reader marks each element and attribute that it reads, and names all the rest as losses. The earlier table of known attributes
covered only the elements that somebody had thought of. A loss has a kind, and every kind but one needs `--accept-loss`.

## What had to match

`vms::libvirt` boots four domains under libvirt 11.3 and QEMU 10.0.2, under emulation. It streams each into our QEMU and back, and
compares every property in `info qtree`. After an import and a move it compares what the guest sees, with its ACPI and DMI tables.

| Part | What we do |
| --- | --- |
| SATA, SMBus, HPET | The `stock` board leaves them as libvirt has them. |
| ROMs | A card's `rom` is its `romsize`, taken from the host's offer. A takeover should take it from the running QEMU, whose file may have been replaced. QEMU refuses to boot with a file that has outgrown that size, so such a card gets a blank ROM. |
| JSON against plain devices | All are plain, with bridges first. Commas in texts are doubled. |
| Slots for hot plug on the i440fx | Our own board turns them off, and streams load either way. But the guest names its card `ens3` after them, so `stock` keeps them. |
| `pvpanic` | It loads, but is a new ACPI device, so `stock` has it only if the domain did. |
| A SCSI disk without a serial number | libvirt puts its alias into the name in `by-id`, so that is kept as `scsi_id`. |
| SMBIOS | libvirt drops a system table that has only a SKU or a family, and gives a chassis an empty maker. So does the import. |
| `host-model` | libvirt resolves it to a model that the host cannot run whole, with flags turned off. Offers now list such models. An entry for each that lacks up to 12 flags took 5.2 kB, twice all the rest of an offer. Grouped by their flags, and up to 8, they take 1.7 kB. |
| Secure Boot | `virt-install --boot uefi` turns it on by default on Debian, so it had to be kept. |

VMs that release 0.5.1 had made, on q35, i440fx and UEFI, showed their guests the same devices and the same ACPI and DMI tables after a
start under this one, and moved both ways.

## A wrong guess

One test hung once, and we suspected the I/O threads in our stream. But the guest had never printed a line, and that was under libvirt.
Booting that domain 42 more times showed QEMU itself abort once, in `iotlb_to_section`. We take it for a race in its emulation, between
one vCPU that remaps PCI devices and another that runs. The test guest now starts its other vCPUs later. We have not booted it often
enough since to show that this helps.

## Left to a takeover

- **The stream's description.** Our QEMU suppresses it. Set `suppress-vmdesc` to false with `qom-set` before the load, or read the stream to its end.
- **The battery clock.** libvirt's follows the host's clock and ours the VM's, and the stream holds a reading of that clock. With plain QEMUs it read 1970 after a load one way, and 2084 the other way. Set it after each load, on either side.
- A balloon that is inflated, a vCPU that was plugged in, and an open tray are reported as losses, and have not been streamed.
- The test guest has no drivers for SATA, USB, sound or Intel's and Realtek's cards. Those were streamed as the firmware left them.
- Nothing here has run under KVM. Hyper-V's flags and Red Hat's and Ubuntu's machine types have met only the parser.
