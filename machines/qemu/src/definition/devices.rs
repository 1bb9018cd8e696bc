//! QEMU's options for the board and the devices of a VM that is [laid out](Vm::laid_out).
//!
//! A `stock` board gets what libvirt gives for the same domain, so that each QEMU loads the other's
//! stream. Drivers and properties are named only here. A definition's few texts are quoted values.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use std::fs::File;
use std::io;

use stillpoint_api::{
    Board, Bus, CardModel, Device, DeviceModel, DiskBus, DiskDevice, DriveAddress, Feature,
    Firmware, Hardware, PciAddress, Size, Topology, VirtioMode, Vm, VmNic, word,
};

use crate::files::{name_of, sealed_copy};

/// One of QEMU's lists of `KEY=VALUE`.
struct Options(String);

impl Options {
    fn of(first: impl Into<String>) -> Self {
        Self(first.into())
    }

    /// A comma is the only character that means anything in a value.
    fn set(mut self, key: &str, value: impl Display) -> Self {
        let comma = if self.0.is_empty() { "" } else { "," };
        _ = write!(self.0, "{comma}{key}={}", value.to_string().replace(',', ",,"));
        self
    }

    fn maybe(self, key: &str, value: Option<impl Display>) -> Self {
        value.into_iter().fold(self, |options, value| options.set(key, value))
    }

    fn switch(self, key: &str, is_on: Option<bool>) -> Self {
        self.maybe(key, is_on.map(on_or_off))
    }
}

fn on_or_off(is_on: bool) -> &'static str {
    if is_on { "on" } else { "off" }
}

fn virtio(name: &str, mode: VirtioMode) -> String {
    let suffix = match mode {
        VirtioMode::Auto => "",
        VirtioMode::Transitional => "-transitional",
        VirtioMode::Modern => "-non-transitional",
    };
    format!("virtio-{name}-pci{suffix}")
}

fn card_id(PciAddress { bus, slot, function, .. }: PciAddress) -> String {
    format!("card-{bus}-{slot}-{function}")
}

/// A VM's hardware, for as many QEMUs as its copy starts.
#[derive(Debug)]
pub struct Devices {
    vm: Vm,
    hardware: Hardware,
    /// For the cards at these addresses.
    blank_rom: Option<(File, Vec<PciAddress>)>,
}

impl Devices {
    pub fn of(defined: &Vm) -> Self {
        let mut vm = defined.clone().laid_out();
        let hardware = vm.hardware.clone().unwrap_or_default();
        // OVMF would list a disk that is new to its variables behind its own shell. SeaBIOS goes by
        // the addresses, which only a VM without `hardware` has in the order of its disks.
        if vm.firmware == Firmware::Uefi || defined.hardware.is_some() {
            vm = vm.with_boot_order();
        }
        Self { vm, hardware, blank_rom: None }
    }

    /// Each of its disks and cards has a `device`.
    pub fn vm(&self) -> &Vm {
        &self.vm
    }

    pub fn has_secure_boot(&self) -> bool {
        self.hardware.is_on(Feature::SecureBoot)
    }

    /// What follows the CPU's own flags.
    pub fn cpu_options(&self) -> String {
        let flags = self.hardware.hyperv.iter().map(|it| format!(",hv-{}=on", word(it)));
        flags
            .chain(self.hardware.hyperv_spinlocks.map(|it| format!(",hv-spinlocks={it}")))
            .collect()
    }

    /// All but its disks and cards, which must follow. It needs the chardev `serial`, and `agent` if
    /// the VM has that.
    ///
    /// No `io_thread` is started, since one can lose an interrupt in a stop. The guest cannot tell.
    pub fn arguments(&self) -> Vec<String> {
        let mut args = self.board();
        args.extend(self.smbios().map(|table| ("-smbios", table.0)));
        let mut devices = Vec::from_iter(self.hardware.devices.iter().enumerate());
        devices.sort_by_key(|(_, device)| turn_of(device));
        for (place, device) in devices {
            args.extend(self.device(device, &format!("device{place}")));
        }
        args.extend(
            self.hardware.empty_drives.iter().map(|it| ("-device", self.drive(it, None).0)),
        );
        args.into_iter().flat_map(|(flag, value)| [flag.into(), value]).collect()
    }

    fn board(&self) -> Vec<(&'static str, String)> {
        let Hardware { board, features, topology, .. } = &self.hardware;
        let mut args = match board {
            Board::Lean => vec![
                ("-machine", "sata=off,smbus=off".into()),
                ("-serial", "chardev:serial".into()),
                ("-device", "pvpanic".into()),
            ],
            Board::Stock => vec![("-boot", "strict=on".into())],
        };
        if *board == Board::Lean && self.vm.is_i440fx() {
            // A copy would have the devices again that the guest had ejected. A stock board keeps
            // those slots, since its guest has named its cards after them.
            args.push(("-global", "PIIX4_PM.acpi-root-pci-hotplug=off".into()));
        }
        let power = if self.vm.is_i440fx() { "PIIX4_PM" } else { "ICH9-LPC" };
        for (feature, is_on) in features {
            let machine = |key| ("-machine", format!("{key}={}", on_or_off(*is_on)));
            let barring =
                |state| ("-global", format!("{power}.disable_{state}={}", u8::from(!is_on)));
            match feature {
                Feature::Acpi => args.push(machine("acpi")),
                Feature::Hpet => args.push(machine("hpet")),
                Feature::Vmport => args.push(machine("vmport")),
                Feature::Smm => args.push(machine("smm")),
                Feature::Ps2 => args.push(machine("i8042")),
                Feature::SuspendToRam => args.push(barring("s3")),
                Feature::SuspendToDisk => args.push(barring("s4")),
                Feature::RtcCatchUp => args.extend(is_on.then(|| ("-rtc", "driftfix=slew".into()))),
                Feature::ChipsetWatchdog => {
                    args.push(("-global", format!("ICH9-LPC.noreboot={}", on_or_off(!is_on))));
                }
                Feature::SecureBoot if *is_on => {
                    let flash = "driver=cfi.pflash01,property=secure,value=on";
                    args.extend([machine("smm"), ("-global", flash.into())]);
                }
                Feature::SecureBoot => {}
            }
        }
        if let Some(Topology { sockets, dies, cores, threads }) = topology {
            let places = sockets.map(|it| [it, *dies, *cores, *threads].map(u64::from));
            let shape =
                Options::of("").maybe("maxcpus", places.map(|it| it.iter().product::<u64>()));
            let shape = shape.maybe("sockets", *sockets).set("dies", dies);
            args.push(("-smp", shape.set("cores", cores).set("threads", threads).0));
        }
        args
    }

    fn smbios(&self) -> impl Iterator<Item = Options> {
        let table = |(number, name)| {
            let own = |(field, text)| Some((word(field).strip_prefix(name)?.to_owned(), text));
            let mut fields = self.hardware.smbios.iter().filter_map(own).peekable();
            fields.peek()?;
            let table = Options::of(format!("type={number}"));
            Some(fields.fold(table, |table, (key, text)| table.set(&key, text)))
        };
        let tables = [(0, "bios_"), (1, "system_"), (2, "board_"), (3, "chassis_")];
        let strings = &self.hardware.oem_strings;
        let oem = strings.iter().fold(Options::of("type=11"), |table, it| table.set("value", it));
        tables.into_iter().filter_map(table).chain((!strings.is_empty()).then_some(oem))
    }

    /// With what it needs before and after it. `id` is free for its backend.
    fn device(&self, device: &Device, id: &str) -> Vec<(&'static str, String)> {
        use DeviceModel::*;
        let Device { model, index, controller, port, .. } = *device;
        let is_console = model == Serial && port == Some(0);
        let is_agents = device.is_agents() && self.vm.guest_agent;
        let chardev = if is_console {
            "serial"
        } else if is_agents {
            "agent"
        } else {
            id
        };
        let (mut before, mut after) = (Vec::new(), Vec::new());
        if matches!(model, Serial | Channel | Console | UsbRedirection) && chardev == id {
            before.push(("-chardev", format!("null,id={id}")));
        }
        let chassis = device.chassis.or(index);
        let root_port =
            |driver| Options::of(driver).maybe("chassis", chassis).maybe("port", port.or(index));
        let xhci = |driver| Options::of(driver).maybe("p2", device.ports).maybe("p3", device.ports);
        let companion = |number: u8| {
            let first = port.unwrap_or(2 * (number - 1));
            let own = Options::of(format!("ich9-usb-uhci{number}"));
            own.set("masterbus", format!("usb{controller}.0")).set("firstport", first)
        };
        let mut options = match model {
            RootPort => root_port("pcie-root-port").switch("hotplug", device.hotplug),
            Ioh3420 => root_port("ioh3420"),
            PciBridge => Options::of("pci-bridge").maybe("chassis_nr", chassis),
            PcieToPciBridge => Options::of("pcie-pci-bridge"),
            DmiToPciBridge => Options::of("i82801b11-bridge"),
            VirtioScsi => {
                Options::of(virtio("scsi", device.virtio)).maybe("num_queues", device.queues)
            }
            Ahci => Options::of("ahci"),
            VirtioSerial => Options::of(virtio("serial", device.virtio))
                .maybe("max_ports", device.ports)
                .maybe("vectors", device.vectors),
            Xhci => xhci("qemu-xhci"),
            NecXhci => xhci("nec-usb-xhci"),
            Piix3Uhci => Options::of("piix3-usb-uhci"),
            Ich9Ehci => Options::of("ich9-usb-ehci1"),
            Ich9Uhci1 => companion(1),
            Ich9Uhci2 => companion(2),
            Ich9Uhci3 => companion(3),
            UsbHub => Options::of("usb-hub"),
            UsbTablet => Options::of("usb-tablet"),
            UsbMouse => Options::of("usb-mouse"),
            UsbKeyboard => Options::of("usb-kbd"),
            UsbRedirection => Options::of("usb-redir").set("chardev", chardev),
            VirtioTablet => Options::of("virtio-tablet-pci"),
            VirtioMouse => Options::of("virtio-mouse-pci"),
            VirtioKeyboard => Options::of("virtio-keyboard-pci"),
            Vga => Options::of("VGA").maybe("vgamem_mb", device.memory.map(|Size(it)| it >> 20)),
            Cirrus => Options::of("cirrus-vga"),
            VirtioVga => Options::of("virtio-vga").maybe("max_outputs", device.heads),
            Ich6Sound | Ich9Sound => {
                before.push(("-audiodev", format!("none,id={id}")));
                after.push(("-device", format!("hda-duplex,bus={id}.0,cad=0,audiodev={id}")));
                Options::of(if model == Ich6Sound { "intel-hda" } else { "ich9-intel-hda" })
                    .set("id", id)
            }
            Balloon => Options::of(virtio("balloon", device.virtio))
                .switch("deflate-on-oom", device.deflate_on_oom.then_some(true))
                .switch("free-page-reporting", self.vm.free_page_reporting),
            Rng => {
                before.push(("-object", format!("rng-builtin,id={id}")));
                Options::of(virtio("rng", device.virtio))
                    .set("rng", id)
                    .maybe("max-bytes", device.max_bytes)
                    .maybe("period", device.period_ms)
            }
            Watchdog => Options::of("i6300esb"),
            Serial => Options::of("isa-serial").set("chardev", chardev).maybe("index", port),
            Channel | Console => {
                Options::of(if model == Channel { "virtserialport" } else { "virtconsole" })
                    .set("bus", format!("channels{controller}.0"))
                    .maybe("nr", port)
                    .set("chardev", chardev)
                    .maybe("name", device.name.as_ref())
            }
            Pvpanic => Options::of("pvpanic"),
            Vmcoreinfo => Options::of("vmcoreinfo"),
            GenerationId => Options::of("vmgenid").maybe("guid", device.uuid.as_ref()),
        };
        if model.plugs_into() == Bus::Usb {
            let bus = format!("usb{controller}.0");
            options = options.set("bus", bus).maybe("port", device.usb_port.as_ref());
        }
        let own_id = model.offers().zip(index).map(|(bus, index)| match bus {
            Bus::Pci => format!("pci.{index}"),
            Bus::Usb => format!("usb{index}"),
            Bus::Scsi => format!("scsi{index}"),
            Bus::Sata => format!("sata{index}"),
            Bus::VirtioSerial | Bus::Board => format!("channels{index}"),
        });
        before.push(("-device", self.at(options.maybe("id", own_id), device.address).0));
        [before, after].concat()
    }

    fn at(&self, options: Options, address: Option<PciAddress>) -> Options {
        let Some(address @ PciAddress { bus, slot, function, is_multifunction }) = address else {
            return options;
        };
        let express = if bus == 0 && !self.vm.is_i440fx() { "e" } else { "" };
        let is_sibling = |it: PciAddress| it.shares_slot_with(&address) && it.function > 0;
        let has_siblings = function == 0 && self.vm.pci_addresses().any(is_sibling);
        options
            .set("bus", format!("pci{express}.{bus}"))
            .set("addr", format!("{slot:x}.{function}"))
            .switch("multifunction", (is_multifunction || has_siblings).then_some(true))
    }

    fn drive(&self, drive: &DiskDevice, serial: Option<&String>) -> Options {
        let DriveAddress { controller, target, unit } =
            drive.unit.unwrap_or(DriveAddress { controller: 0, target: 0, unit: 0 });
        let kind = if drive.cdrom { "cd" } else { "hd" };
        let ata = Options::of(format!("ide-{kind}"));
        let options = match drive.bus {
            DiskBus::Virtio => self
                .at(Options::of(virtio("blk", drive.virtio)), drive.address)
                .maybe("num-queues", drive.queues)
                .maybe("queue-size", drive.queue_size),
            DiskBus::Scsi => Options::of(format!("scsi-{kind}"))
                .set("bus", format!("scsi{controller}.0"))
                .set("channel", 0)
                .set("scsi-id", target)
                .set("lun", unit)
                .maybe("device_id", drive.scsi_id.as_ref().or(serial))
                .maybe("vendor", drive.vendor.as_ref())
                .maybe("product", drive.product.as_ref()),
            DiskBus::Ide => ata.set("bus", format!("ide.{target}")).set("unit", unit),
            DiskBus::Sata => match self.hardware.controller(Bus::Sata, controller) {
                Some(_) => ata.set("bus", format!("sata{controller}.{unit}")),
                None => ata.set("bus", format!("ide.{unit}")),
            },
        };
        options
            .maybe("serial", serial)
            .maybe("wwn", drive.wwn.as_ref().map(|digits| format!("0x{digits}")))
            .maybe("rotation_rate", drive.rotation_rate)
            .maybe("logical_block_size", drive.logical_block_size)
            .maybe("physical_block_size", drive.physical_block_size)
            .switch("write-cache", drive.write_through.then_some(false))
            .maybe("bootindex", drive.boot)
    }

    /// The driver and the place of the disk with that index.
    pub fn disk(&self, index: usize) -> Option<String> {
        let disk = self.vm.disks.get(index)?;
        Some(self.drive(disk.device.as_ref()?, disk.serial.as_ref()).0)
    }

    /// The driver, the place and the ROM of one of [its](Self::vm) cards.
    pub fn card(&self, nic: &VmNic) -> String {
        let card = nic.device.clone().unwrap_or_default();
        let driver = match card.model {
            CardModel::Virtio => virtio("net", card.virtio),
            other => word(&other),
        };
        let options = match card.rom {
            Some(Size(bytes)) => Options::of(driver).set("romsize", bytes),
            None => Options::of(driver).set("romfile", ""),
        };
        let options =
            options.maybe("rx_queue_size", card.rx_queue_size).maybe("bootindex", card.boot);
        self.at(options.maybe("id", card.address.map(card_id)), card.address).0
    }

    /// A patch may make the `hosts` ROM larger than a card's space, and QEMU would not start. Only a
    /// card that boots needs what is in that space.
    pub fn fit_roms(&mut self, hosts: &BTreeMap<CardModel, Size>) -> io::Result<()> {
        let mut cramped = Vec::new();
        for card in self.vm.nics.iter().flat_map(|nic| &nic.device) {
            let sizes = card.rom.zip(hosts.get(&card.model));
            match sizes.filter(|(space, needed)| space.0 < needed.0) {
                Some((space, needed)) if card.boot.is_some() => {
                    return Err(io::Error::other(format!(
                        "a card that boots has a rom of {space}, and this host's needs {needed}"
                    )));
                }
                Some(_) => cramped.extend(card.address),
                None => {}
            }
        }
        let blank = (!cramped.is_empty()).then(|| sealed_copy(&[0][..])).transpose()?;
        self.blank_rom = blank.map(|file| (file, cramped));
        Ok(())
    }

    /// QEMU inherits it.
    pub fn blank_rom(&self) -> Option<&File> {
        self.blank_rom.as_ref().map(|(file, _)| file)
    }

    /// These arguments follow the cards'.
    pub fn blank_roms(&self) -> Vec<String> {
        let Some((file, cards)) = &self.blank_rom else { return Vec::new() };
        let setting = |card| format!("device.{}.romfile={}", card_id(card), name_of(file));
        cards.iter().flat_map(|card| ["-set".into(), setting(*card)]).collect()
    }
}

/// QEMU makes devices in their order, and each needs its bus to be there.
fn turn_of(device: &Device) -> (u8, Option<u8>, usize) {
    let turn = match device.model.offers() {
        Some(Bus::Pci) => 0,
        Some(_) => 1,
        None if device.model.is_companion() => 2,
        None if device.model.plugs_into() == Bus::Usb && device.usb_port.is_none() => 4,
        None => 3,
    };
    (turn, device.index, device.usb_port.iter().flat_map(|it| it.split('.')).count())
}
