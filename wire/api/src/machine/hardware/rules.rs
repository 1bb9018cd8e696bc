//! Refuses hardware that QEMU would not start with, that a guest could not find, or whose texts
//! could mean something else.

use std::fmt::Display;

use serde::Serialize;

use super::layout::SATA_PORTS;
use super::{
    Board, Bus, CardDevice, Device, DeviceModel, DiskBus, DiskDevice, DriveAddress, Feature,
    Hardware, PciAddress, SmbiosField, Topology,
};
use crate::machine::{is_plain_name, is_uuid};
use crate::{Firmware, Problem, Result, Size, Vm, word};

const MAX_DEVICES: usize = 96;
const MAX_EMPTY_DRIVES: usize = 8;
const MAX_OEM_STRINGS: usize = 16;
const MAX_TEXT_BYTES: usize = 255;
const MAX_QUEUES: u8 = 64;
/// The most that a PC has without an IOMMU.
const MAX_CPU_PLACES: u64 = 255;
const MIB: u64 = 1 << 20;

fn require(is_kept: bool, rule: impl Display) -> Result<()> {
    if is_kept { Ok(()) } else { Err(Problem::invalid(rule)) }
}

/// Names the device in front of the first rule that it breaks.
fn require_of(device: impl Display, rules: &[(bool, &str)]) -> Result<()> {
    rules.iter().try_for_each(|(is_kept, rule)| require(*is_kept, format_args!("{device}: {rule}")))
}

fn check_keys(name: &str, device: &impl Serialize, takes: impl Fn(&str) -> bool) -> Result<()> {
    let keys = serde_json::to_value(device).unwrap_or_default();
    let mut keys = keys.as_object().into_iter().flat_map(|it| it.keys());
    keys.try_for_each(|key| require(takes(key), format_args!("{name} takes no {key}")))
}

fn is_text(text: &str, max_bytes: usize) -> bool {
    text.len() <= max_bytes && !text.contains(char::is_control)
}

fn is_label(text: &Option<String>, max_bytes: usize) -> bool {
    text.iter().all(|it| !it.is_empty() && it.is_ascii() && is_text(it, max_bytes))
}

fn is_power_of_two(number: Option<impl Into<u64>>, least: u64, most: u64) -> bool {
    number.map(Into::into).is_none_or(|it| it.is_power_of_two() && (least..=most).contains(&it))
}

fn is_within(number: Option<u8>, least: u8, most: u8) -> bool {
    number.is_none_or(|it| (least..=most).contains(&it))
}

fn first_twin<T: PartialEq>(all: impl IntoIterator<Item = T>) -> Option<T> {
    let mut seen = Vec::new();
    for item in all {
        if seen.contains(&item) {
            return Some(item);
        }
        seen.push(item);
    }
    None
}

impl Vm {
    pub(crate) fn check_hardware(&self) -> Result<()> {
        for disk in &self.disks {
            let is_cdrom = disk.device.as_ref().is_some_and(|it| it.cdrom);
            let is_ata = |it: &DiskDevice| matches!(it.bus, DiskBus::Sata | DiskBus::Ide);
            let is_scsi = disk.device.as_ref().is_some_and(|it| it.bus == DiskBus::Scsi);
            let rules = [
                (is_label(&disk.serial, 127), "a serial is 1 to 127 characters of ASCII"),
                (!is_scsi || is_label(&disk.serial, 36), "a SCSI serial has at most 36 characters"),
                (!is_cdrom || disk.read_only, "a cdrom is read-only"),
                (
                    is_cdrom || !disk.read_only || !disk.device.as_ref().is_some_and(is_ata),
                    "only a cdrom can be read-only on SATA or IDE",
                ),
            ];
            require_of(&disk.path, &rules)?;
        }
        let is_bare = self.nvram.iter().all(|it| it.serial.is_none() && it.device.is_none());
        require(is_bare, "nvram has neither a serial nor a device")?;
        if !self.needs_layout() {
            return Ok(());
        }
        let counts = self.hardware.as_ref().map(|it| (it.devices.len(), it.empty_drives.len()));
        let (devices, empty_drives) = counts.unwrap_or_default();
        require(empty_drives <= MAX_EMPTY_DRIVES, "a VM has at most 8 empty drives")?;
        let too_many = "a VM has at most 96 devices besides its disks and cards";
        require(devices <= MAX_DEVICES, too_many)?;
        let whole = self.clone().laid_out();
        let Some(hardware) = &whole.hardware else { return Ok(()) };
        require(hardware.devices.len() <= MAX_DEVICES, too_many)?;
        whole.check_board(hardware)?;
        hardware.devices.iter().try_for_each(|device| whole.check_device(hardware, device))?;
        whole.check_drives(hardware)?;
        whole.nics.iter().flat_map(|nic| &nic.device).try_for_each(CardDevice::check)?;
        whole.check_addresses(hardware)
    }

    /// Whether its topology has places for so many.
    pub(crate) fn check_vcpus(&self, vcpus: u16) -> Result<()> {
        let Some(Topology { sockets, dies, cores, threads }) =
            self.hardware.as_ref().and_then(|it| it.topology)
        else {
            return Ok(());
        };
        let (vcpus, each) = (u64::from(vcpus), [dies, cores, threads].map(u64::from));
        let each: u64 = each.iter().product();
        match sockets.map(|sockets| u64::from(sockets).saturating_mul(each)) {
            Some(places) => require(
                (vcpus..=MAX_CPU_PLACES).contains(&places),
                format_args!("its topology has {places} places, and needs from {vcpus} to 255"),
            ),
            None => require(
                each > 0 && vcpus % each == 0,
                format_args!(
                    "its topology has {each} vCPUs in a socket, and {vcpus} fill none or \
                              leave some over"
                ),
            ),
        }
    }

    fn check_board(&self, hardware: &Hardware) -> Result<()> {
        let Hardware { smbios, oem_strings, .. } = hardware;
        let is_release = |text: &String| {
            let numbers = text.split_once('.').map(|(major, minor)| [major, minor]);
            numbers.is_some_and(|all| all.iter().all(|it| it.parse::<u8>().is_ok()))
        };
        let is_display = |it: &&Device| {
            matches!(it.model, DeviceModel::Vga | DeviceModel::Cirrus | DeviceModel::VirtioVga)
        };
        let can_be_secure = self.firmware == Firmware::Uefi
            && !self.is_i440fx()
            && hardware.features.get(&Feature::Smm) != Some(&false);
        let has_watchdog = hardware.features.contains_key(&Feature::ChipsetWatchdog);
        let rules = [
            (
                smbios.values().chain(oem_strings).all(|text| is_text(text, MAX_TEXT_BYTES)),
                "an SMBIOS string has at most 255 bytes, and no control character",
            ),
            (
                oem_strings.len() <= MAX_OEM_STRINGS && !oem_strings.contains(&String::new()),
                "it has at most 16 oem_strings, and no empty one",
            ),
            (
                smbios.get(&SmbiosField::BiosRelease).is_none_or(is_release),
                "bios_release is like 1.2",
            ),
            (
                !hardware.is_on(Feature::SecureBoot) || can_be_secure,
                "secure_boot needs the firmware uefi, a q35 and smm",
            ),
            (!has_watchdog || !self.is_i440fx(), "only a q35 has a chipset_watchdog"),
            (
                hardware.hyperv_spinlocks.is_none_or(|it| it >= 4095),
                "hyperv_spinlocks is at least 4095",
            ),
            (hardware.devices.iter().filter(is_display).count() <= 1, "it has at most one display"),
        ];
        require_of("hardware", &rules)
    }

    fn check_device(&self, hardware: &Hardware, device: &Device) -> Result<()> {
        use DeviceModel::*;
        let (Device { model, index, port, .. }, name) = (device, word(&device.model));
        check_keys(&format!("the device {name}"), device, |key| model.takes(key))?;
        let count = |is_like: &dyn Fn(&Device) -> bool| {
            hardware.devices.iter().filter(|it| is_like(it)).count()
        };
        let is_single = matches!(model, Balloon | Pvpanic | Vmcoreinfo | GenerationId);
        let is_built_in = hardware.board == Board::Lean
            && (*model == Pvpanic || (*model, *port) == (Serial, Some(0)));
        let is_own = |(bus, index)| self.has_own_bus(hardware, bus, index);
        let has_index = |it: &Device| (it.model.offers(), it.index) == (model.offers(), *index);
        let has_port = |it: &Device| {
            (it.model.plugs_into(), it.controller, it.port, &it.usb_port)
                == (model.plugs_into(), device.controller, *port, &device.usb_port)
        };
        let is_on_port =
            model.plugs_into() != Bus::Pci && (port.is_some() || device.usb_port.is_some());
        let has_chassis = |it: &Device| {
            it.model.is_root_port() && it.chassis.or(it.index) == device.chassis.or(*index)
        };
        let is_path = |path: &String| {
            let is_port = |it: &str| it.parse::<u8>().is_ok_and(|port| port.to_string() == it);
            path.split('.').count() <= 6 && path.split('.').all(is_port)
        };
        let usb = hardware.controller(Bus::Usb, device.controller).map(|it| it.model);
        let serial = hardware.controller(Bus::VirtioSerial, device.controller);
        let ports = if *model == Serial { 4 } else { serial.and_then(|it| it.ports).unwrap_or(31) };
        let is_express = model.is_root_port() || matches!(model, PcieToPciBridge | DmiToPciBridge);
        let rules = [
            (!is_single || count(&|it| it.model == *model) == 1, "a VM has at most one"),
            (
                !is_built_in && !model.offers().zip(*index).is_some_and(is_own),
                "its board has that one already",
            ),
            (model.offers().is_none() || count(&has_index) == 1, "another has its index"),
            (!is_on_port || count(&has_port) == 1, "another has its port"),
            (!model.is_root_port() || count(&has_chassis) == 1, "another has its chassis"),
            (*model != PciBridge || device.chassis != Some(0), "its chassis is not 0"),
            (!is_express || !self.is_i440fx(), "it needs a q35"),
            (model.plugs_into() != Bus::Pci || device.address.is_some(), "no PCI slot is free"),
            (
                model.offers() != Some(Bus::Pci) || device.address.map(|it| it.bus) < *index,
                "its index is higher than that of the bus which it is on",
            ),
            (
                !model.is_companion() || usb == Some(Ich9Ehci) && is_within(*port, 0, 4),
                "its controller is an ich9_ehci, and its port at most 4",
            ),
            (!is_on_port || port.is_none_or(|it| it < ports), "there is no such port"),
            (*model != Channel || *port != Some(0), "only a console has the port 0"),
            (device.usb_port.iter().all(is_path), "a usb_port is like 2 or 1.4"),
            (
                is_within(device.ports, 1, if *model == VirtioSerial { 255 } else { 15 }),
                "it cannot have so many ports",
            ),
            (is_within(device.queues, 1, MAX_QUEUES), "it has 1 to 64 queues"),
            (is_within(device.heads, 1, 16), "it has 1 to 16 heads"),
            (
                is_power_of_two(device.memory.map(|Size(it)| it), MIB, 256 * MIB),
                "its memory is a power of two from 1MiB to 256MiB",
            ),
            (
                device.name.iter().all(|it| is_plain_name(it, 127)),
                "a name has only letters, digits, '-', '_' and '.'",
            ),
            (
                device.name.is_none() || count(&|it| it.name == device.name) == 1,
                "another has its name",
            ),
            (
                *model != GenerationId || device.uuid.as_deref().is_some_and(is_uuid),
                "it needs a uuid",
            ),
            (
                device.max_bytes != Some(0) && device.period_ms != Some(0),
                "its max_bytes and period_ms are not 0",
            ),
        ];
        require_of(format_args!("the device {name}"), &rules)
    }

    fn check_drives(&self, hardware: &Hardware) -> Result<()> {
        let disks = self.disks.iter().flat_map(|it| Some((it.path.as_str(), it.device.as_ref()?)));
        let empty = hardware.empty_drives.iter().map(|drive| ("an empty drive", drive));
        let drives = Vec::from_iter(disks.chain(empty));
        require(hardware.empty_drives.iter().all(|it| it.cdrom), "an empty drive is a cdrom")?;
        drives.iter().try_for_each(|(name, drive)| drive.check(name, self.is_i440fx()))?;
        if let Some((bus, unit)) =
            first_twin(drives.iter().flat_map(|it| Some((it.1.bus, it.1.unit?))))
        {
            return Err(Problem::invalid(format!(
                "two disks are the unit {unit} on {}",
                word(&bus)
            )));
        }
        let cards = self.nics.iter().flat_map(|nic| nic.device.as_ref()?.boot);
        let twin = first_twin(drives.iter().flat_map(|(_, it)| it.boot).chain(cards));
        require(twin.is_none(), "two devices have one place in the order of booting")
    }

    fn check_addresses(&self, hardware: &Hardware) -> Result<()> {
        let all = Vec::from_iter(self.pci_addresses());
        // The chipset's own USB controller is a function of its first slot.
        let own_usb = PciAddress { function: 2, ..PciAddress::new(0, 1) };
        let is_own_usb =
            |it: &Device| (it.model, it.address) == (DeviceModel::Piix3Uhci, Some(own_usb));
        let has_own_usb = self.is_i440fx() && hardware.devices.iter().any(is_own_usb);
        for address in &all {
            let slots = self.slots_of(hardware, address.bus);
            let is_excepted = has_own_usb && *address == own_usb;
            let first = PciAddress::new(address.bus, address.slot);
            let rules = [
                (all.iter().filter(|it| it.is_at(address)).count() == 1, "two devices have it"),
                (slots.is_some(), "no bridge has the index of its bus"),
                (
                    is_excepted || slots.is_some_and(|it| it.contains(&address.slot)),
                    "its bus has no such slot, or the chipset takes it",
                ),
                (
                    is_excepted || all.iter().any(|it| it.is_at(&first)),
                    "a guest would not look there, since nothing has function 0 of that slot",
                ),
            ];
            require_of(format_args!("the PCI address {address}"), &rules)?;
        }
        Ok(())
    }
}

impl DiskDevice {
    fn check(&self, name: &str, is_i440fx: bool) -> Result<()> {
        let kind = format!(
            "{name}: a {} on {}",
            if self.cdrom { "cdrom" } else { "disk" },
            word(&self.bus)
        );
        check_keys(&kind, self, |key| self.takes(key))?;
        let exists = |DriveAddress { controller, target, unit }| match self.bus {
            DiskBus::Sata => target == 0 && unit < SATA_PORTS,
            DiskBus::Ide => controller == 0 && target < 2 && unit < 2,
            _ => true,
        };
        let is_wwn = |it: &String| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit());
        let (logical, physical) = (self.logical_block_size, self.physical_block_size);
        let rules = [
            (self.bus != DiskBus::Ide || is_i440fx, "only an i440fx has IDE; use sata"),
            (self.address.is_some() || self.unit.is_some(), "its bus has no free place"),
            (self.unit.is_none_or(exists), "its bus has no such unit"),
            (self.boot != Some(0), "the order of booting begins at 1"),
            (is_within(self.queues, 1, MAX_QUEUES), "it has 1 to 64 queues"),
            (
                is_power_of_two(self.queue_size, 4, 1024),
                "queue_size is a power of two from 4 to 1024",
            ),
            (
                is_power_of_two(logical, 512, 2 * MIB)
                    && is_power_of_two(physical, logical.unwrap_or(512).into(), 2 * MIB),
                "a block size is a power of two from 512, and the physical one is no smaller",
            ),
            (self.wwn.iter().all(is_wwn), "a wwn has 16 hex digits"),
            (
                is_label(&self.vendor, 8)
                    && is_label(&self.product, 16)
                    && is_label(&self.scsi_id, 127),
                "its vendor has 1 to 8 characters of ASCII, its product up to 16, its scsi_id up to 127",
            ),
        ];
        require_of(name, &rules)
    }
}

impl CardDevice {
    fn check(&self) -> Result<()> {
        check_keys(&format!("a card of the model {}", word(&self.model)), self, |key| {
            self.takes(key)
        })?;
        let rom = self.rom.map(|Size(bytes)| bytes);
        let rules = [
            (self.address.is_some(), "no PCI slot is free"),
            (self.boot != Some(0), "the order of booting begins at 1"),
            (is_power_of_two(rom, 2048, 16 * MIB), "its rom is a power of two from 2KiB to 16MiB"),
            (is_power_of_two(self.rx_queue_size, 256, 1024), "rx_queue_size is 256, 512 or 1024"),
        ];
        require_of("a card", &rules)
    }
}
